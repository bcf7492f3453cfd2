# Status misses the voters of stopped daemons beside a powered-off machine

Found by a model tester of the fixes of planned work, on real processes. One machine dropped every packet and had been healed, and two other daemons were stopped. All 13 members voted and a write succeeded, but `status` said `unavailable`, 4 times of 4. A second `status` at once was right.

## Cause

By reading: each host's report waits 750 ms for its probe of the dead machine, and `survey_silent_hosts` asks only the hosts that have reported within 400 ms. So it asks none.

## Open

No fix has been tried, and no test shows it. The survey should go to every host whose request has not failed. A test needs a host that drops packets: one that refuses connections does not show it.
