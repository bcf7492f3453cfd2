# A home served while its members should have been paused

Found by a model tester. Once in 28 runs of `chaos --backups --seed 1` under load, a home kept serving although 5 of its members were hidden, so the fault timed out. That run's logs are gone.
No path was found by which `status` counts a stopped member as a voter, or by which a home loses a silent member without an order. So the hidden members ran long enough to refill their replacements, and the home rightly served. Two causes were suspected, and both were forced on `298f2f51`, with 4 hidden members:

| cause | experiment | result |
|---|---|---|
| The enclaves share the command's process group. If its shell exits during a pause, the kernel sends the group SIGHUP and SIGCONT, and under `nohup` all survive | A shell starts `nohup ramvault chaos --backups --seed 2 --faults disconnect &`, and exits 0.2 s into the pause. Nothing else sends a signal | **The same failure** at the first attempt: "array 1 is not recoverable: []" after 90 s, with a healed home |
| The same | SIGCONT to all 4 for 3 s | The same failure |
| SIGSTOP wakes one thread, and the others run until it gets a CPU. In 1,428 pauses of 5 enclaves at a load of 92, the last stopped up to 27 ms late | SIGCONT to all 4 for 35 or 300 ms, to 3 for 3 s, or to 1 for 1 s, at a load of 170 | No failure in these 5 runs |

So a resume from outside reproduces it, and a late stop does not. **It is no bug of the product.** Start a background run with `setsid`.

## Fixes of the harness

- `PausedProcess::pause` waits until every thread has stopped (`a_process_has_stopped_when_its_pause_returns`).
- A fault that hides members checks that they are still stopped, and otherwise names this cause. The restore of a home, which is the fault that failed, lacked that check. It also accepted a member that had exited, as a resumed one does once it is replaced (`a_process_that_has_exited_is_not_paused`).

A process group for each enclave would prevent the resume. It was not tried, because the signal that ends a foreground command would then miss its enclaves.
