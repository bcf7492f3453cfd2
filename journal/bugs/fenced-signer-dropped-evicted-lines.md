# A fenced signer dropped lines that its successor had evicted

Found by a model tester, on real processes. No release has the rule. A signer was cut off, its successor evicted the lines, and a fourth loss followed. The first signer restored 560 sectors, but not the 440 that had a line in its own view, although it had their latest version.

**Cause.** A sector with a line counted for the cache array only. That holds only while this signer decides where its sectors are.

**Fix.** A fenced signer keeps a line's value until its home has answered too, and offers it if either array has had a majority seal.

**Cost.** Beside a silent home, a fenced signer keeps that home's lines too, and its close waits for them.

**Test.** `a_notice_from_before_a_majority_seal_drops_no_copy`, with the routing `Automatic`.
