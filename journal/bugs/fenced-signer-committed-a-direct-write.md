# A fenced signer's new write took effect

This was a documented exception to promise 7, and a model's review of the exceptions found that it needs no trade-off but latency.
A successor attaches the cache array first and the homes later. A direct write that its predecessor began in between committed on the home. Its caller got `OutcomeUnknown`.

The confirmation ran beside the write, so it could only withhold the acknowledgment. A direct write is now sent only after a confirmation that was requested after its call began.

Cost: a direct write takes two round trips instead of one. That affects discards of sectors without a line, and single writes under a backlog. The writes in one lock queue share a confirmation.
On one idle 32-vCPU machine with 64 arrays, three runs each, the p50 of a lone direct write rose from 0.86-1.02 ms to 1.14-1.31 ms (`ramvault bench --op write --rate 0 --depth 1 --write-routing always-direct`). The ranges of 20,000 updates/s and of the closed loops overlapped.

Tests: `a_write_that_begins_after_the_successor_has_attached_reaches_no_home` and `queued_direct_writes_of_one_sector_share_their_confirmation`. The model's checker now applies the rule to every write.
Nine tests over model arrays relied on a direct write being sent at once. They now answer its confirmation first (`run_confirmations`), with the same assertions.
In one of them, `a_signer_that_keeps_a_home_gets_no_result_from_it`, the write now begins before the successor attaches.
So does the update of `a_fenced_signer_commits_no_decision_that_rests_on_an_old_kept_sector`, which would otherwise pass without its own rule.
