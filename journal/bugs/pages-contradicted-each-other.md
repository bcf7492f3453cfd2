# Pages of the manual contradicted each other

**Found by** a model tester, who listed the promises of release 0.4.0 and found 12 contradictions.

**Cause.** The same fact stood in two places, and a change updated one.

**Fix.** Each was checked against the code.

| subject | now |
|---|---|
| `supports_standbys` in `status --json` | It is still there for commands of 0.3.0, so the changelog no longer removes it. It is not documented |
| Whether an unreachable member is down | `status` counts it, and the members' rule for planned work does not. The protocol's page says both |
| What hosts and operators are trusted for | The threat model names the two secrets that a deployment gives them |
| Options that are fixed for life | `--members-per-enclave` is not |
| The cache array's recovery | By itself only after crashes |
| Calls that Python lacks | All four are named |
| No effect after an error | `accept_sectors` is the exception |
| `down --help` | It stops only the enclaves that no other volume uses |

Three more ended when the two lists of known issues became one. The twelfth is a difference from the first design, which had no cache array; [concepts](../../docs/concepts.md) describes it.

**Test.** None can check prose. The documentation's tests run its examples.
