# `keygen` replaced a monitor's status key

Found by a model tester of migration. It looked only for the control key's files, and then wrote both keys. It now refuses to generate a control key beside a `status.key`.

The test is `a_missing_public_half_is_restored_and_a_status_key_is_kept`.
