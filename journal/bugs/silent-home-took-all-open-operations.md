# The writes of a silent home took all open operations

**Found by** a model tester of the core, on real processes.

**How it showed.** Four members of home 0 paused under 8,000 writes/s. 113 of 1,201 reads of home 1 failed as `Overloaded`.

**Cause.** Only a [paused home](paused-home-blocked-other-homes.md) had a limit. A silent one took writes until it was reported unavailable.

**Fix.** After a fifth of `operation_timeout`, the limit of waiting writes covers a silent home too. It also gets no direct write while half of `max_open_operations` are uncommitted there.

**Cost.** Those writes fail as `Unavailable`, although the home might have answered in time.

**Test.** `a_burst_of_writes_to_a_silent_home_refuses_no_call_to_another`.

## Several silent homes, and reads

The limit of direct writes was per home, so two silent homes took all operations. Reads, and discards of a sector with a line, had no limit.

**Fix.** One admission rule replaces that limit: a call that would wait for a silent or paused home is refused while all such homes together have half of `max_open_operations`.
A read counts as waiting only if the home has left reads or confirmations unanswered, or its sector has an uncommitted write, because a paused home still answers reads.

**Failed attempt.** With the shared half alone, a paused home made a home with one late confirmation refuse its calls. A further quarter is now divided among the homes.

The rule also first missed a home that is reported unavailable before its attach: on real processes, 327 of 1,202 reads of another home failed (`a_burst_to_a_home_that_is_reported_before_its_attach_refuses_no_call_to_another`).

**Cost.** Reads and updates of such a home can now fail early too.

**Tests.** `a_burst_of_writes_to_two_silent_homes_refuses_no_call_to_another`, `a_burst_of_reads_or_discards_to_a_silent_home_refuses_no_call_to_another` and `a_stalled_home_at_its_limit_refuses_only_the_calls_that_would_wait_for_it`.

## The first fifth of `operation_timeout`

Until then a silent home looks like a healthy one, and about 16,000 calls per second to it took every operation. A lower limit would refuse bursts that a healthy volume serves, and a sent write cannot be withdrawn.

**Fix.** Order tells the two apart without a clock. A home is late once an operation that began after its last answer has succeeded. A late home with 1.5 times its share gets none of the last eighth of the operations.

**Cost.** A closed loop of exactly `max_open_operations` calls, most of them to one of several homes, can now be refused.

**Test.** `a_burst_in_the_first_second_of_a_homes_silence_refuses_no_call_to_another`.
