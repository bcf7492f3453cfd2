# A blank enclave passed on a retired release's record

Found by a model reviewer, with state-machine tests. It needs an enclave build that the host can take over, which the threat model excludes.

A blank enclave knows only the genesis's `min_release`. It believed a forged record from a retired release and repeated it under its own identity. Voters that the record did not list wiped themselves.

Voters refuse a record that lowers `min_release`, so the forgery must name one that retires its own sender. Members and writers now ignore such a record. An honest retired enclave can only have heard it from a member that will send it too, so this costs nothing.

Test: `a_blank_enclave_and_a_new_signer_ignore_a_record_that_retires_its_sender`.

**What remains**, by argument. A forger can list blank enclaves of the current release in a record with the old `min_release`, and replay the signed raise to them. They then decide a record that real voters accept. It can also deceive a new signer.
No check of a record closes that: a blank enclave's only trusted input is the genesis, which admits the old release. It takes a minimum release in the attested identity and in the credential. The threat model keeps this exclusion.

`a_new_signer_ignores_a_forged_record_with_the_first_min_release` is expected to fail. It shows the deceived signer; no test shows the fork of blank enclaves.

**Why no signer can refuse it.** The test's record is what an honest array of release 1 decides after 13 restarts and an attach. A signer has the same credential and gets the same message in both cases, and must serve the honest one.
Waiting for a quorum does not help, because one exploit runs in any number of enclaves. The attack needs an attested key that signs what the code would not. A host that drops, delays, replays and restarts has none.

**Why a minimum release in the credential does not suffice.** It would make a signer refuse the test's record. But a blank enclave of release N must accept a record that members of N-1 have decided, or no upgrade could finish, and certificates never expire. So the host replays each upgrade on its fork, until 13 honest enclaves of the current release hold it. A signer cannot tell those from the real ones. Only a new genesis excludes the fork, and that is `migrate`.
