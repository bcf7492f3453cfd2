# A migrated signer and a standby never kept a volume that fitted

A model tester found three symptoms on real processes.

| trigger | result |
|---|---|
| `migrate_to`, with memory for two to three times the volume | The signer stayed a read cache, and a fourth loss lost 131,072 of 131,072 sectors |
| A standby on its signer's machine | The same, after its takeover |
| `migrate_to`, and later a shortage | The signer never freed the volume |

**Cause.** The signer decided once, when it began to attach, and so counted the memory of the source or of the active signer as used. The watcher started only if the first configuration kept the volume, which an import's never does.

**Fix.** One thread starts to watch when the volume serves its callers. It turns the keeping on as soon as the volume fits, and off for good at a shortage. Deciding once at that moment would not do: a dead signer's memory is freed up to 0.4 s after the takeover, and a source's after the cutover.

**Cost.** A signer whose volume does not fit reads the available memory once a second, and starts a load if memory becomes free.

**Tests.** `a_volume_is_kept_once_it_fits_and_freed_for_good_at_a_shortage`, which replaces `memory_is_short_only_below_the_reserve`, and `a_signer_that_starts_to_keep_the_volume_loads_it_and_restores_every_sector`.
