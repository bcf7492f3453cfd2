# A migration to a replaced target counted as complete

Found by a model tester of the tools' fixes. After an interrupted `--failed-target`, repeating the first `migrate` succeeded, so `down` erased the source, and the replacement could never activate.

The plan took any end of the target's import for its activation, but a replaced target retires without one. Its record does not tell which, so a target that has a successor is now refused.

Cost: once the target has been migrated on, a source without `migrated.json` needs `down --force`. The test is `a_migration_to_a_replaced_target_is_not_complete`.

## The same mistake with the roles exchanged

A model tester of the runbooks then ran `migrate` from the replaced target to its replacement, which still imported from the first source. That also counted as complete, so `down` erased the replaced target, without which the replacement could never activate.
A target that imports from another volume was refused only with `--failed-target`, and now always is. The test is `a_replaced_target_does_not_pass_for_the_source_of_its_replacement`.
On real processes, the same commands lost the volume before the fix, and ended with a serving replacement after it.
