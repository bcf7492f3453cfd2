# A refusal promised a majority that did not answer

**Found by** a model tester, twice, when a host of a lost home rebooted during `restore --to`.

**How it showed.** "6 of 13 members answer as voters ...; a majority remains, so `ramvault recover` can restore the array". The seventh was dead.

**Cause.** The advice counted every slot that is not known to be lost. The reboot had erased the proof of one death.

**Fix.** It promises a majority only while one answers, and otherwise names `declare-dead`. The home still counts as `unavailable`, because silence proves no loss.

**Test.** `a_refusal_promises_a_recovery_only_while_a_majority_answers`.
