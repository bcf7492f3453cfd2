# A hung successor that was adopted at the spare address was never replaced

**Fixed. Found by** a model tester, from reading `choose_placement`.

**Schedule.** During an upgrade the daemon is down, the successor hangs, and the old enclave exits. The next daemon adopts the successor, which cannot say where it listens.

**Cause.** An enclave without known listeners counted as being at its primary address. So each replacement started at the spare address, which the hung one held, and failed. The primary port stayed free, and without standbys the slot stayed down in every array of the group.

**Fix.** If a port's only enclave has never answered and the port is free, the enclave counts as being at the spare address. Its first answer overrides that. The guess only chooses an address, and permits no kill.

**Test.** `an_adopted_successor_that_hangs_alone_at_the_spare_address_is_replaced`.
