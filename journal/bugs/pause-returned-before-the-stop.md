# A pause in `chaos` returned before its process had stopped

Found by a model tester. Once in 28 runs of `chaos --backups --seed 1` under load, a home kept serving although 5 of its members were hidden, so the fault timed out. **That run's cause is not proven.**
No path was found by which `status` counts a stopped member as a voter, or by which a home loses a silent member without an order. So two hidden members probably ran long enough to refill their replacements. Two things can cause that:

| cause | evidence | fix |
|---|---|---|
| SIGSTOP wakes one thread, and the others run until it gets a CPU | In 1,428 pauses of 5 enclaves at a load of 92, the last stopped up to 27 ms late, and the second last up to 14 ms. A refill probably needs longer | `PausedProcess::pause` waits until every thread has stopped (`a_process_has_stopped_when_its_pause_returns`) |
| The enclaves share the command's process group. If its shell exits during a pause, the kernel sends the group SIGHUP and SIGCONT, and under `nohup` all survive | By reading only | None. Start a background run with `setsid` |

The failure did not recur in 13 shorter runs without the fix. The error now lists the members, whose roles tell a healed array from a wrong report.
The fault also checks that each hidden member is still stopped, and names the second cause if one is not.
