# `keygen control` could not be repeated after a full disk

Found by a model tester of the commands' fixes. The first run left only `status.key`, which the second refused to replace, because it looks like the key of a monitoring directory.

An empty `status.unfinished` now marks the run, and permits the replacement. The test is `keygen_replaces_the_status_key_of_an_interrupted_run`.
