# Settings that were accepted and failed later

Found by reading the code.

| input | effect | now |
|---|---|---|
| a `MemberConfig` duration near `Duration::MAX` | The first deadline that adds it overflows and panics. With `orphan_timeout`, that is the first write, on every member at once. | `Assign` refuses more than a year. |
| a retry, status, orphan or scrub timer of zero | The timer is due again at once, so the enclave never sleeps. | `Assign` refuses less than 1 ms. |
| the geometry (2, 1) with 2,080-byte shards, which holds a 4 KiB sector | An entry of 64 writes exceeds 256 KiB. The transport drops every copy, so no later entry commits. | `Genesis::validate` refuses an array whose largest message exceeds the limit. |

The tests are `a_refused_assignment_changes_nothing` and `creation_refuses_invalid_evidence_and_shapes`.
