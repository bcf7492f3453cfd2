# `bench` overwrote tombstones

**Found by** a model tester. On a volume whose only written sectors were discarded, `bench` filled them, so deleted wallets read as data.

**Cause.** The survey took every sector without data for an unwritten one.

**Fix.** A tombstone is a value. It names no writer, so `bench` fills it only with `--overwrite-discarded`, or if consecutive epochs prove that its own last trace left it.

**The other commands.** `write` and `discard` name their sector, `nbd` writes what its client sends, `chaos --existing` needs `--overwrite`, `demo` creates its own cluster, and `migrate` takes only a target without data.

**Test.** `a_tombstone_of_another_signer_is_refused_and_preserved`.
