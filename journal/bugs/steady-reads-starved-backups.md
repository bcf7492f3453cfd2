# Steady reads starved every backup

Found by a model tester. A signer without the volume in memory, 2 ms from a healthy cluster, finished no backup in 60 s beside 4,400 to 20,500 reads/s. It counted no failure.

**Cause.** A scan read a home only while no caller did, and only without a backlog of writes. Under steady load that moment never came.

**Fix.** A scan may always have one batch open. A batch that is older than 500 ms does not count, so a silent home cannot hold that share.

**Cost.** A caller's read can queue behind one batch of 32 to 128 sectors per scan.

**Test.** `a_scan_finishes_while_each_home_has_a_callers_read_open`.
