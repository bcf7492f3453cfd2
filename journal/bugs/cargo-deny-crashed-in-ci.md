# `cargo deny` crashed in CI

**Found by** CI, once: a bus error, beside several other builds.

**Cause.** Not proven. A bus error suggests a mapped file that another process truncated, such as one of cargo's shared cache. The same command passed alone.

**Fix.** CI runs it after the parallel builds, as `scripts/check-dependencies`.
