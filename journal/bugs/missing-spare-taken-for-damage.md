# Catch-up took a missing spare for damage

Found in 1% of the seeds by a check that was added because a mutation had survived: a member that reports a version as `protected` has its spare.

1. With `omit_spares`, member A asks its peers for an entry, to decode its spare.
2. A read quorum answers, but one of the answers comes from a member that does not have the entry yet. Too few primaries are at hand.
3. The entry commits. After three attempts, A concludes that bad tags have made it undecodable.
4. A reports the entry as `protected` without having the spare. A seal counts such reports toward its write quorum.

No seed lost data this way. A now gives up only when the holders that answered would decode the write if they were intact: they
were given `data_count` shards of it, counting two for one that reports it as `protected`.

Members no longer decode the spare of a committed entry ([commit-bytes.md](../commit-bytes.md)), so that schedule cannot occur. A laggard's catch-up can make the same mistake, and
`catch_up_does_not_take_an_omitted_spare_for_damage` is its schedule.
