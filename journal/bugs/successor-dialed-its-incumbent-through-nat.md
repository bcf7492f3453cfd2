# A successor dialed its incumbent through NAT

**Found by** a model tester.

**How it showed.** With no fault, behind a gateway that does not route a machine's packets back to it, the first successor of `upgrade` or `convert` stayed at 0% until the timeout.

**Cause.** A successor learns its incumbent's advertised address from the other members. Only a dedicated successor was also told the listen address, as part of the takeover of the port.

**Fix.** The host tells each member its port forwarding. The endpoint translates every address of its own machine at the one place where it dials.

| option | verdict |
|---|---|
| Give a shared successor `incumbent_address` too | It also starts the takeover, a hint outranks it, and in a conversion the incumbent has another port |
| Translate every address with the own advertised IP | One gateway can forward other ports to other machines |
| Translate the host's own `ports` | Chosen |

**Cost.** None on the data path. An enclave of 0.4.0 ignores the field, so a revert to it still needs such a gateway to route packets back.

**Test.** `a_successor_reaches_its_incumbent_behind_nat`. `check_revert_to_release_4_behind_nat` shows what remains, and is expected to fail.
