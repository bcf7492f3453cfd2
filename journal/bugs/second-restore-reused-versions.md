# Two restores of one backup gave two values one version

**Found by** a model tester.

**How it showed.** A restored volume was lost before its first backup, and the same backups were restored again. `balance=90` in the first volume and `balance=0` in the second both had version 65541.1, and a `write_if` with the first one's version overwrote the second value.

**Cause.** A restore started 65,536 epochs above its backup, and every epoch counted from 1. Both depend on the backup alone.

**Fix.** A volume with an import source starts each epoch's counter at 1 plus a 52-bit hash of its id. A stale version then matches a given write with a probability of about 2^-52. Migrated volumes need it too, because the migrated copies of two restores would collide again.

| option | result |
|---|---|
| An epoch from the clock | The host sets the clock, and a power cut may reset it. 30 bits allow one epoch per 2 s, and a signer can attach more often |
| A random epoch | Only about 24 bits can be spared, and each attach uses one value, so 1,000 attaches collide once in 17,000 |
| A counter from the volume's id | Chosen. No format changes, and earlier releases read such versions |

**Limit.** The second restore's versions differ from the first one's, but need not be higher. That is impossible: both have the same input, and nothing of the first survives. A signer of 0.4.0 still counts from 1.

**Cost.** Versions of such volumes have up to 16 digits. They stay exact in a double.

**Test.** `two_restores_of_one_backup_give_no_version_two_values`.
