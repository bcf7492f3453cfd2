# After some machines rebooted, no message led to the salvage

**Found by** a model tester.

**How it showed.** The machines of the cache array and of one home rebooted. `down --lost` said to salvage the intact home, and `export --salvage` refused, because a reboot proves no loss. The only exit that any message named was `down --force`.

**Cause.** The missing step, `declare-dead` on each dead array, was in neither error nor in the guide.

**Fix.** Both errors and the guide name it. The refusal stays, because a silent array's lines may return. No test covers the wording. They now name [`--cache-dead`](salvage-needed-the-dead-machines.md) instead.
