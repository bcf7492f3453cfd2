# An attach can fence the signer and then fail as `Unavailable` (open)

Found by a model's comparison of the documents. Every error but `OutcomeUnknown` should mean no effect. An attach whose members fall silent after its seal fails as `Unavailable`, and the previous signer is fenced. No sector changes.

The seal cannot be undone, so only the error can change. `OutcomeUnknown` is not retryable, so a program that repeats `attach` while `is_retryable()` would give up just when no signer serves. That change was not made. `Volume::attach_with_options` documents the case.

`an_attach_that_times_out_after_fencing_is_not_unavailable` is expected to fail.
