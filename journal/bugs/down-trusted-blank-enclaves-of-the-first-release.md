# `down` trusted blank enclaves of release 0.1.0

**Found by** a model tester of volumes, on real processes, in the schedule of an [earlier fix](down-trusted-an-assumed-loss.md).

**How it showed.** With enclaves of 0.1.0 beside two replaced machines, `down --yes` erased an intact volume under a cut-off signer.

**Cause.** A blank enclave that reports no incumbent counted as proof that its predecessor is dead. One of 0.1.0 never reports an incumbent.

**Fix.** It counts only if its build goes by the dead members that its host names.

**Cost.** After a loss among enclaves of 0.1.0, `down` needs `--force` unless four survivors have heard the signer close, or none has shards.

**Test.** `blank_enclaves_of_the_first_release_do_not_answer_for_cut_off_members`, which failed before.
