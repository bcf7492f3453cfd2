# A leave used a stale tag check

**Found by** a model's review of the fix for [distant members](distant-member-could-not-leave.md), and reproduced by schedules.

**How it showed.** Two slots are vacant, and a third member asks to leave at margin 0. Its peers check their tags, the leave is delayed, and a cell is corrupted meanwhile. The member then leaves, and the sector has 9 shards.

**Cause.** Three delays kept the check. Refusals did for up to 10 s. Failed ballots did without a limit, because each probe showed the margin. And a leaver that was paused after the promises counted its margin again without any check.

**Fix.** A finished check permits only the proposal that follows it. A refusal, a failed or preempted proposal and a new record all discard it, and the count before the accept requires it and an unexpired request.

A distant leaver then needs one check for each preempted seal, and did not leave within 60 s at a round trip of 1.5 s. It now keeps its raised timeouts across such a seal, and takes 53 simulated seconds.

**Tests.** `a_refusal_discards_a_tag_check_that_took_long`, `a_failed_ballot_discards_the_tag_check` and `a_leaver_that_is_paused_in_its_ballot_checks_the_tags_again`.

**Cost.** One more pass over the peers' tables for each failed attempt, as when several members leave at once.

A cell can still change between its check and the decision, and the host can delay an `Accept` for any time. No check can exclude that: it is a fault after the leave, whose slot is down from the proposal on.
