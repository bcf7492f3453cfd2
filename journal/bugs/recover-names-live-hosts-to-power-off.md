# `recover` told the operator to power off hosts with surviving voters

**Fixed. Found by** a model tester, in the plan of `recover --all` after a zone and one more host had died.

**Schedule.** Two of seven hosts with shared enclaves die. The plan says "Make sure that the machines of ... are off or have rebooted", and names live hosts besides the two. An operator who obeys ends the voters that the seal needs, and loses every array of the group.

**Cause.** `possible_hosts` came from `slot_hosts`, which exists for margins, and so lists every host on which a slot votes or will vote. For a margin a needless entry is safe, and here it is destructive. There were two sources:

- The plan for one array moves whole enclaves, and adds their targets to the status of the group's other arrays. Their plans were then made from that status.
- A host that answers is listed if it did not see one exit, or has a standby's candidate, although it runs other voters.

**Fix.** Every array's plan uses the observed status, and only placement uses the changed copy. A host that reports a voter is never named. A live member that it has not adopted still stops the command by its sessions.

**Tests.** `recover_does_not_ask_to_power_off_the_hosts_of_its_joiners`, `recover_does_not_ask_to_power_off_a_host_with_a_surviving_voter`.
