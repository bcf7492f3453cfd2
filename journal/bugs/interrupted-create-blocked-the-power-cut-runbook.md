# An interrupted `create` blocked the power-cut runbook

**Found by** a model tester, with a full disk and with SIGKILL.

**How it showed.** `create` had saved the credential and not the layout. The next `down --lost` said that the directory has no volume, and `create` that it has one.

**Fix.** `create` removes the credential if it cannot save the layout. After a kill, `down --lost` names the cause and the command that ends it.
It does not erase by itself, because a deleted layout beside silent hosts looks the same, and that credential would be the only key to a volume.

**Test.** `a_credential_without_a_layout_names_the_interrupted_create`.
