# A pending join outlived the record's domains

**Found by** the simulator (seed 4117005780), and traced by a model.

**How it showed.** During an upgrade, a record gave a slot to a full failure domain.

**Cause.** A joiner needs no lease while its record lists the domains, because the voters check it. The next record admitted another release, and so dropped the domains. The voters kept the pending `Join`, and an empty list has capacity for everyone.

**Fix.** A member drops its pending joins when the record loses its domains. A joiner repeats its request within a second, and then needs its lease.

**Tests.** `a_pending_join_ends_when_the_record_loses_its_domains`, and the seed as `a_record_without_domains_overfills_no_domain`.
