# Catch-up took a missing spare for damage

Found in 1% of the seeds by a check that was added because a mutation had survived: a member that reports a version as `protected` has its spare.

1. With `omit_spares`, member A asks its peers for an entry, to decode its spare.
2. A read quorum answers, but one of the answers comes from a member that does not have the entry yet. Too few primaries are at hand.
3. The entry commits. After three attempts, A concludes that bad tags have made it undecodable.
4. A reports the entry as `protected` without having the spare. A seal counts such reports toward its write quorum.

No seed lost data this way. A now gives up only when the holders that answered would decode the write if they were intact: a read
quorum of them, or a decode quorum that reports it as `protected`.
`a_member_does_not_report_a_spare_that_it_could_not_decode` is the schedule.
