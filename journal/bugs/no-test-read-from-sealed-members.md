# No scripted test read from sealed members

**Found by** the mutation run. `sealed-member-answers-reads` survived every scripted test and 2,000 seeds.

**Cause.** The rule matters only if a successor has attached while 10 members have not learned its record. The scripted tests let that record spread, and the members then reject the read for its old segment.

**Fix.** The product was right. `sealed_members_answer_no_read_after_the_successors_record_is_decided` keeps the record from all members but the proposer. With the mutation, the oracle reports a read by a fenced writer.
