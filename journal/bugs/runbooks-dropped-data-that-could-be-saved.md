# Three steps of the runbooks dropped data that could be saved

**Found by** a model tester, who followed them with a fault.

| step | how it showed | fix |
|---|---|---|
| The signer's restore "has finished once" two gauges are 0 | Both were 0 before it began, if an idle signer's link was out for 2 to 5 s across the crashes and `recover`. SIGKILL then lost 18,176 of 20,480 sectors, in 7 of 11 runs. SIGTERM waited and lost none | The guide no longer offers the gauges as proof. No gauge can be one, because a cut-off signer has not learned of the loss. A close asks the arrays first |
| For a lost cache array, first make sure that every machine has rebooted | That erased the homes, which a later section salvages | The salvage comes first |
| "Start the hosts", on a local cluster | Only `up` does that. It replaced the dead volume silently, so the next line saved the wrong volume key | The guide says to start none, and `up` reports the replacement. `up_renames_the_credential_of_a_volume_that_it_did_not_see_erased` checks that |
