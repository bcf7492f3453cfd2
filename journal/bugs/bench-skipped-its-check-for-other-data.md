# `bench` skipped its check for other data

A model tester suspected this from reading. `bench` takes consecutive epochs as proof that no other signer has written. Without a cache array, a signer and a run that each miss one home take the same epoch, and the next run overwrites the signer's sectors.

The proof now counts only if every signer must attach one array. Cost: on several homes without a cache array, each run first reads the whole volume.
The test is `other_data_is_refused_also_if_its_signer_shared_an_epoch_with_a_run`.
