# A bad tag puts no hold on `stable`: no loss within the fault limit

A model tester of the core suspected that peers could erase the spares that a damaged write still needs.

They do erase them, and the write stays decodable. `stable` passes a write only when every member of one record has applied it. A member that applied it
without shards has a hold. Any other slot without an intact primary is vacant, refilling or corrupt, and so is down. At most 3 are, so 10 primaries remain.
That is the state of every write at rest, and a healthy home has no spares at all.

`a_write_with_bad_tags_survives_the_erasure_of_its_spares` tries every mix of 3 damaged, vacant and refilling slots that has a damaged one. It blocks their repair, waits until the spares are erased, and reads the write.
It passes without a change.

A hold would help only with 4 slots down, and rarely then. A member reports `applied` as soon as it applies a write, which is before a read can find the table's cell damaged, and peers keep the highest report.

The array could itself take the fourth slot down, by [a leave](leave-ignored-damage-found-by-its-level.md). That is fixed.
