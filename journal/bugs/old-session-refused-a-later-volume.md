# A session that outlived its evidence refused every later volume

**Found by** a model tester that read the code.

**Cause.** A session keeps the evidence of its handshake, and cached its check by all three keys of a volume. A later volume has another `credential_key`, so the old evidence was verified again, as `ExpiredQuote`. Renewal could not help: a new handshake finds the key of the old session and uses that. So enclaves that had been connected for longer than a quote's lifetime could not serve a new volume together.

**Fix.** An enclave's check is cached by the platform key and the release key, and a client's by the credential key: the keys that each one uses.

**Tests.** `a_session_that_has_outlived_its_evidence_opens_channels_of_another_volume`, and `an_enclave_of_one_deployment_gets_no_channel_of_another_on_its_session` for the other direction.
