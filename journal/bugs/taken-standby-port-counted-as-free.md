# A standby whose port was taken counted as free

**Found by** a model tester who worked from public failure reports.

**How it showed.** A second deployment with the same `ports` put its members on the first one's standby ports. `status` counted 5 free standbys, and none could start.

**Cause.** A reserved port admits another listener, and nothing tested it.

**Fix.** Each report tests the host's free standbys. `status` names a taken one and does not count it, and `assign-standbys` gives it another port.

Two volumes can still reserve one port for a free standby each. That shows only once either uses it, so their `ports` must not overlap.

**Test.** `a_standby_whose_port_is_taken_is_not_free_and_can_be_replaced`.
