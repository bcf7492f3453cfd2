# A fenced signer committed a decision that rested on an old sector

`update_many` can read one sector and write another. Routing counted only the written sectors, so a lone one could go directly to its home. A successor fences the homes one by one, and may change the
kept sector before it has attached that home. The old signer's write then committed on the old value. Its caller got `OutcomeUnknown`, but the write stayed.

The design had argued that a direct write is safe because a successor attaches a home before it uses that home's sectors. That covers only the written sector. The model did not compare a kept input with the writes of other epochs,
and the simulator checked kept inputs only after an acknowledgment. A model that read the routing independently found it before any release.

A write with a kept input now always goes through the deciding array, and both checkers check the inputs of every write that takes effect.

The test is `a_fenced_signer_commits_no_decision_that_rests_on_an_old_kept_sector`, and the mutation is `direct-write-with-kept-input`.
