# A standby whose port was taken counted as free

**Found by** a model tester who worked from public failure reports.

**How it showed.** A second deployment with the same `ports` put its members on the first one's standby ports. `status` counted 5 free standbys, and none could start.

**Cause.** A reserved port admits another listener, and nothing tested it.

**Fix.** Each report tests the host's free standbys. `status` names a taken one and does not count it, and `assign-standbys` gives it another port.

Two volumes could still reserve one port for a free standby each. A daemon now also holds an abstract socket per standby port, and other daemons skip such ports (`two_volumes_with_one_port_range_share_no_port`). A bind without `SO_REUSEADDR` was rejected as the test, because it also fails for a minute after any connection.

**Test.** `a_standby_whose_port_is_taken_is_not_free_and_can_be_replaced`.
