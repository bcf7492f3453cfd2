# A burst of large updates hung the signer

Found by a model tester. With no fault, 16,000 `update_many` calls of 64 sectors on a 500 Mbit/s link kept the volume's thread busy. A read with a deadline of 500 ms returned after up to 30 s.

**Cause.** Once a home has been silent for 1 s, a scan visits every sector of every open call, four times a second. With a million sectors it took over 250 ms, so it was due again when it ended. The driver passes a new time with each update's decision, so the scan ran after every single update. The thread read no answer meanwhile, so the home stayed silent.

**Fix.** Three rules:

- Time that passes between two decisions starts no scan. The driver reads its sockets first.
- The interval grows by 2 us per locked sector, so a home that really is silent cannot make scans take most of the thread.
- The functions of updates get at most 1,024 sectors per turn of the thread. The others wait in the volume, where their deadlines apply.

**Wrong guess.** I expected the first two to suffice. They removed the scan from the profile, but on a busy machine the read still took 15 to 23 s: the thread ran every ready function, and each of its successors in the lock queues, before it looked at a socket or a timer.
A queue of ready updates in the driver would have kept them beyond their own deadlines, so the limit is in the volume.

**Result.** On an idle 32-core machine, in three alternating runs, the slowest such read took 0.51, 0.51 and 0.92 s, against 4.0, 7.2 and 1.8 s. With 4,096 sectors per turn it took 1.7 s on a busy machine, probably because calls waited that long to be admitted.
Most of the burst is still refused after its functions have run, because admission counts calls and not sectors.

**Cost.** With over 125,000 locked sectors, a call that is queued behind one to a silent home is freed later: after 2 s with a million.

**Tests.** `slow_decisions_do_not_make_a_home_look_silent`, `the_interval_of_lock_scans_grows_with_the_locked_sectors` and `a_queue_of_large_updates_lets_the_timers_run_between_its_functions`.
