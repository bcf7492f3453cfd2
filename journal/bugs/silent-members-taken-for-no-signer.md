# A command fenced a connected signer without `--force`

Found by a model's independent check of the promises, on real processes. It caused no wrong answer, but it stopped the signer for good.

1. Every member is paused for 2 s, or only hosts without members answer.
2. `ramvault read` asks the hosts. One answers, and no member reports a signer.
3. The command attaches, and the attach completes when the members resume.

The absence of a report was taken for a report of absence. A command now needs answers from enough members of the deciding array that a working signer
has a session with one of them: 4 of 13. `only_force_fences_a_connected_signer` covers it.
