# The runbook for a lost control key failed in a minimal directory

Found by a model tester of the operator's tools. In a directory with only `hosts.toml` and `control.key`, the lost file held the only copy of the platform's public key, so the last step could authenticate no host.

Taking that key from the network would trust whoever answers, so the runbook now says how to derive it on a host. `a_missing_public_half_is_restored_and_a_status_key_is_kept` covers that step.
