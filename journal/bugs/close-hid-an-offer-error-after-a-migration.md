# After an online migration, `close` hid the error of its offer

Found by a model tester, on real processes. No release has it. A fenced signer restored its only copies into a retired volume, and its close succeeded instead of asking for `export --retired`. The source's `down` would then have erased them.

**Cause.** The signer had migrated before, and `close` read the first driver's error, whereas the last driver makes the offer.

**Fix.** It follows the successors, as the metrics do.

**Test.** `the_first_driver_reports_the_offer_error_of_the_last`.
