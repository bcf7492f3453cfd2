# Standbys started beside live members during the upgrade from 0.3.0

**Found by** a model tester of [the polling of old daemons](upgraded-standbys-did-not-heal.md), on real processes. No release has the bug.

**How it showed.** Only the standbys' hosts had the new daemon. Daemons of 0.3.0 were down while their enclaves served. Standbys started for those members and were never cancelled, so a machine that then died did not heal. `status` showed the standbys' blank candidates in place of the members, and with four it called the array unavailable.

**Cause.** A controller ordered no survey from a polled host. With all voters on such hosts, no host could ask the member, which then counted as silent.

**Fix.** A polled host is chosen for a survey like any other. The poll sends it `SurveyMembers`, which 0.3.0 answers, and adds the answers to its report. A failed request gives no result, so the controller asks the next host.

**Cost.** One more request per poll to the chosen host while a slot is down. It runs beside the requests for reports, and delays them by at most 0.5 s more than a silent host does.

**Not changed.** `status` still prefers a blank candidate's own answer to what the peers hear from the slot's member. That lasts until the next survey cancels the candidate.

**Tests.** `a_live_member_gets_no_standby_while_all_voters_have_the_old_daemon`, and `check_surveys_by_old_daemons` with real daemons of 0.3.0.
