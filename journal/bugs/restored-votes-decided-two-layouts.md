# A host with restored files voted twice

**Found by** a model tester, on real processes. A model had found the second case by reading.

**How it showed.** With a `move --dead` on each side of a partition, one host changed sides after its files were restored from a backup, or after it had lost `votes.json`. One generation then had two layouts, also after the partition. No data was lost.
In the second case, a reinstalled host recovered generation G from hosts that had accepted G+1 and missed its publication. It had already voted on G+2, and could do so again, or confirm an outdated placement for a join lease.

**Cause.** A daemon trusted any readable file of votes, and took a missing one for no vote. A recovery also counted for all later generations.

**Fix.** A daemon trusts only the very file that its predecessor last wrote. After each write it saves the file's inode and change time, which no restore can reproduce. Otherwise it recovers. A file of 0.4.0 has no such stamp, and passes unless its change time is over 10 s after its last write.
A host that recovers a proposal recovers again in the next generation, and confirms no placement until then. If it finds no proposal, the next generation is undecided, so it has lost no later vote.

**Rejected: recover at every start.** Recovering hosts cannot vouch for each other. After a restart of all daemons beside one dead host, none would ever recover, and `move --dead` would be blocked for good. With three hosts of five votes each, one dead host and one restart would suffice. The stamp avoids that.

**Wrong guess: recover after every reboot,** which would also cover a restored disk image. I argued that a live volume has a majority of hosts that have not rebooted. A model tester showed that to be false when slots run on standbys: beside six dead hosts, one reboot blocked `move --dead` for good. A host cannot tell a reboot from a restored image, so it must either block there or risk a second vote.
If most hosts' files were touched, hosts with saved votes do vouch for each other, if the silent hosts have at most a third of the votes.

**Limits.** Two layouts remain possible if a whole disk or file system is rolled back to a snapshot, or if several hosts lose their votes at once.

**Cost.** Each save of the votes writes a second small file. A restored host abstains until one round of requests has succeeded, which is retried every 5 s. That round no longer delays the daemon's start.

**Tests.** `a_host_with_restored_files_does_not_vote_beside_hosts_that_missed_its_vote`, `host/service/vote_file.rs`, `a_host_that_recovered_an_outdated_generation_confirms_no_placement`, which was expected to fail, and the next two tests there.
The agreement moved to `ramvault-control`, so that `simulate --hosts` runs it with changing acceptors, reboots, restores and reinstallations.
With uniformly random links, 1,500 seeds missed the second case. The simulator therefore hides the hosts that know of a later generation, and gives a reinstalled host any other's layout.
