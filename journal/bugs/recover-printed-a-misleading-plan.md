# `recover` printed a misleading plan

**Found by** a model tester, on real processes.

**How it showed.** For a second volume, the lines "moves to host" had the deployment's array indexes, and the other lines the volume's. The machines that must be off included hosts that answered and only ran a candidate on a standby.

**Cause.** The targets were printed as the library returns them. The machines were all those on which the slot counts, which includes its candidate's.

**Fix.** The plan numbers the volume's arrays from 0, and only counts the slots of other volumes. It omits a standby's host that answers, because `recover` refuses if such a host runs the member.

**Tests.** `the_plan_of_a_second_volume_numbers_its_arrays_from_zero`, `the_plan_omits_an_answering_host_whose_standby_has_a_candidate`.
