# `status` did not restore `addresses.json`

Found by a model tester of the operator's tools. The file was saved only when a relay or the layout had changed, so a local cluster never got a deleted one back. Every status now saves a missing one.

The test is `status_restores_a_deleted_addresses_file`.
