# Status missed the voters of stopped daemons beside a powered-off machine

**Found by** a model tester of the fixes of planned work, on real processes.

**How it showed.** One machine dropped every packet and had been healed, and two other daemons were stopped. All 13 members voted and a write succeeded, but `status` said `unavailable`, 4 times of 4. A second `status` at once was right, because probes are cached for 1 s.

**Cause.** Each host's report waits 750 ms for its probe of the dead machine, and `survey_silent_hosts` asked only the hosts that had reported within 400 ms. So it asked none.

**Fix.** The survey goes to every host. The tester's script then showed a tolerance of 3 in 8 of 8 calls.

**Cost.** While a machine drops packets, each status has every member ask its peers once.

**Test.** `members_of_a_stopped_daemon_count_beside_a_machine_that_drops_packets`.
