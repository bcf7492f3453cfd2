# A partitioned host renewed a lease on an outdated record

**Found by** a model tester of hosts, on real processes, with this release's daemons and the enclaves of 0.3.0.

**How it showed.** A host was partitioned, and its members crashed. `move --dead` retired it, and another move gave its domain two other slots. The members that had replaced its own then died. When the partition ended for the enclaves' ports, 45 s after the host's last contact, both of its enclaves joined within 3 s, and the domain had four voters.

**Cause.** A host granted a lease without confirmation if it had seen the listed member exit. A partitioned enclave keeps the record that lists that member, so its lease was renewed without a limit. The lease does not name a member, and still had up to 8 s left when the enclave learned the current record.

**Fix.** Every lease needs the acceptors' confirmation. So while most daemons are down, a crashed enclave of 0.3.0 is not replaced. An enclave of this release needs no lease for a member whose exit its host saw, and checks that against each record itself.

**Test.** `check_retired_host_that_saw_its_members_exit` in `scripts/check-upgrade`.
