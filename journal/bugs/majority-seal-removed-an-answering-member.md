# A majority seal removed a member that had answered its ballot

Found by the simulator, with seed 8031037 on 375b08ea. Fixed. The seed showed two things.

## The oracle's false alarm

1. A 5+1 home has a dead member, which keeps the spares of a write. A recover order names a second member, which is only cut off.
2. A joiner replaces the dead member. The named member returns, and its report makes the write stable on two members, which erase their spares.
3. The majority seal removes the named member, and lists a joiner that has died meanwhile.
4. `stable` reaches the other members. Four shards remain.

That is two losses of a write at rest, which a 5+1 home does not survive. The oracle took the dead joiner as proof that `stable` had not passed the write. It now checks `stable` itself.

Test: `a_home_loses_a_write_that_was_stable_on_one_member_before_the_seal`.

Seed 9756331 on 0508d85b had the same assumption in another order: members that still had the previous record completed `stable` from delayed reports, after the fourth loss. A dead member now counts as keeping the spares only if every live voter has a record that lists it (`a_home_loses_a_write_that_delayed_reports_make_stable_after_four_losses`).

## The needless removal

The named member promised the ballot during the level, 0.4 ms before the `Accept`. With it the home had a read quorum and every sector, and the proposer removed it anyway, because only answers to the probe and the `Prepare` counted.

Any answer to the ballot from a member that the record removes now ends that ballot, unless the record was adopted. After the `Accept` nothing can be undone.

Test: `a_named_member_that_answers_during_the_level_stays`.
