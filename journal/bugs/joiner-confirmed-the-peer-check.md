# A joiner's confirmation passed a standby's peer check

**Found by** a model tester of the [round-trip check](one-way-links-pass-the-peer-check.md), on real processes.

**How it showed.** A refilling member reached all 12 voters of a home, which did not reach each other. A standby attached in 0.1 s, fenced the healthy signer, and could not read that home.

**Cause.** One member's confirmation passes the check, because that member can propose the seal. A joiner cannot, and still confirmed.

**Fix.** Only a voter confirms.

**Test.** `a_standby_does_not_fence_the_user_of_a_home_whose_voters_reach_only_a_joiner`, which fails without the fix.

**Cost.** None known: a home that can be attached has a voter that confirms.
