# The benchmark's client did not close its volume

`benchmarks/compare-commit` failed in 2 of 6 runs, after a clean measurement. In the one whose output was kept, `down` refused to erase the volume, because too few members had heard the signer close it.

`time_updates` dropped its handle and exited, which races with the notices of a close. It now awaits `close`. No test shows the race, and the full-size run was not repeated.
