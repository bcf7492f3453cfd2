# A drain's margin ignored slots that were changing domains

**Found by** a model tester of planned work.

**How it showed.** Rack a had 3 members, so a drain elsewhere must be refused. It was granted while one of them was being moved away, and also while one ran on a standby from which it then returned. The loss of rack a during the drain lost the volume.

**Cause.** The default margin counted each slot in one domain: its standby's, or else the layout's. Members check only the number.

**Fix.** Margins use [`charge_domains`](placement-ignored-moved-voters.md), so such a slot counts in both domains. A drain whose margin becomes unattainable is cancelled at once.

**Cost.** A dead host's domain counts until `move --dead` has moved its slots.

**Test.** `a_drain_counts_a_moved_voter_in_its_old_domain` and `a_drain_counts_a_healed_slot_in_the_domain_to_which_it_returns`.
