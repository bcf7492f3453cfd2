# A pause and then one crash stopped commits for seconds

**Found by** a model tester of the system's limits, on real processes behind a delay line.

**How it showed.** Three hosts paused for 4 s, and the enclaves of a fourth died 0.3 s later. With a round trip of 20 ms, calls took 3.6 s and thousands were refused.

**Cause.** Commits needed a lagging member, which had one request open and so gained 96 KiB of each peer's log per round trip.

**Fix.** It requests [several parts of its gap at once](../catch-up-pipeline.md).

**Tests.** `a_lagging_member_requests_several_parts_of_its_gap_at_once`, and the other schedules of its file.
