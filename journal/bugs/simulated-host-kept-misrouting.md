# The simulated host kept a fault after the faults had stopped

**Found by** the simulator, with seed 1600416321 on 21bc707.

**How it showed.** A lost array was not reported within 30 s.

**Cause.** A blank clone held the address of a live joiner, and took every `Join` that should have told the joiner of a restart. The simulated host gives such an address back with a probability of 5% in each round. Its rounds become rarer, so a run could keep the fault throughout.

**Fix.** It gives the address back at the latest 10 s after the faults stop. The check, its 30 s and the random draws until then are unchanged. The product is unchanged too: a host that withholds messages can always withhold a report.

**Test.** `a_joiner_gets_its_address_back_from_a_clone_after_the_faults_stop`. The seed passes on 21bc707 once the address is back.
