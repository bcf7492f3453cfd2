# Packet loss held the flow window at its minimum

A model tester found the signer's load up to three times as slow as in 0.4.0 with 3 to 5% of packet loss or heavy jitter, and about five times on starved CPUs. No answer was wrong, and no release has the bug.

## Schedule

`retransmissions_that_delay_most_requests_do_not_hold_the_window_at_its_minimum` and `jitter_above_the_max_queue_delay_does_not_hold_the_window_at_its_minimum` in `flow_window/tests.rs`.

## Cause

A trace of each round on the delay line showed two causes.

- At 5% loss, the smallest window's latencies spread from 3 to 45 ms around a median of 22. The base follows low medians faster than high ones, and stayed near 15 ms. So about half of all rounds exceeded the target, and each drain undid the growth since the last.
- With 40 ms of jitter, the limit of 100 ms above the lowest latency put the target below the base. One lucky reply of 199 ms sufficed, against a base of 303 ms.

The first guess was that the second cause also explained the loss. That limit was never reached there.

## Fix

A latency that persists at the smallest window is not the window's queue, so it sets a floor for the target. The limit on the queue counts from the base. The options, gains and costs are in [the design entry](../flow-control.md#delays-that-are-no-queue).
