# An attach fenced the signer and then failed as `Unavailable`

Found by a model's comparison of the documents. Every error but `OutcomeUnknown` should mean no effect. An attach whose members fall silent after its seal fails as `Unavailable`, and the previous signer is fenced. No sector changes.

The seal cannot be undone, so only the error can change. An attach that has asked to replace an owner now fails as `OutcomeUnknown` with the cause `FailedAttach`.
After a timeout `is_retryable()` stays true, because a program that repeats `attach` would otherwise give up just when no signer serves.
Cost: a program that matches on `Unavailable` or `Corrupt` from an attach needs one more arm.

Test: `an_attach_that_times_out_after_fencing_is_not_unavailable`.
