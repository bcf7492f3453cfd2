# Behind NAT, a second DNS record made a restarted daemon replace all its enclaves

**Found by** a model tester of the operator's tools.

**How it showed.** After `restart-host`, all 6 enclaves of the host were replaced by ones at an address that the gateway did not forward. No array could lose another member.

**Cause.** The daemon preferred the layout's IP address, which behind NAT is the advertised one and matches no record. The listen address is part of an enclave's label. A drain's check of the slots' ports also took the first record.

**Fix.** Behind NAT the daemon prefers the address at which its enclaves listen, which also covers those of earlier releases. After a reboot it prefers the one in `listen.json`. Its start, `restart-host` and the drain share that function.

**Cost.** One more file. To move such a host to another address of its name, put that address in `hosts.toml`.

**Test.** `a_second_dns_record_does_not_move_a_host_behind_nat`.
