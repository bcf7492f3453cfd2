# What real enclave hardware would need

The transport page keeps a summary of this list.

None of this is implemented or tested. Every platform needs the following.

1. **A `Platform` implementation.** `verify_quote(quote, boot_key, time)` returns a 32-byte measurement (hash a longer one) and an expiry, or a cause of failure. It must verify the vendor's certificate
   chain, that the quote covers the boot key, that debugging is off, and a minimum firmware version.
2. **A trust root in the genesis.** `platform_key` would become the hash of the vendor's root and of that policy, and `EvidenceVerifier::simulated` would give way to a
   choice of platform in its callers: the transport's verifier, the version 5 handshake, the enclave's check of its own evidence, and volume creation.
3. **Quotes made inside the enclave**, instead of those that `Attest` and `Assign` carry.
4. **A reproducible image** whose measurement covers the firmware, kernel, command line and binary, with no shell, swap or writable disk. The release key signs that measurement.
5. **Randomness that the host cannot influence**, for the boot key, the handshake and the shard tag key.
6. **No copy of a running enclave.** The protocol assumes that memory cannot be cloned or restored, so the policy must forbid migration and snapshots.
7. **The control socket and the log over vsock**, and a supervisor that starts virtual machines.
8. **Attestation of the signer** by the party that gives it the credential.

| | SEV-SNP | TDX | Nitro Enclaves |
|---|---|---|---|
| quote | attestation report from `/dev/sev-guest` or configfs-tsm | TD report, turned into a quote by the host's quoting enclave | attestation document from `/dev/nsm` |
| boot key goes in | `REPORT_DATA` | `REPORTDATA` | `public_key` |
| chain | VCEK or VLEK to AMD's root | PCK certificate to Intel's root, with TCB info | the document's bundle to the AWS Nitro root |
| measurement | `MEASUREMENT`, with the kernel's hashes included | `MRTD` and the `RTMR`s | `PCR0` to `PCR2` |
| must reject | debug or migration agent in the policy; an old TCB; a VMPL other than the expected one | the debug and migratable attributes; an outdated TCB | all-zero PCRs, which mean debug mode |
| network | TCP or vsock | TCP or vsock | vsock only, with a proxy on each parent instance |

Expiry and revocation need a time and lists that the host cannot roll back, and an enclave has neither. Side channels are out of scope.
