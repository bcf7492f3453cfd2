# An upgrade check outran a starting daemon

**Found by** `check_healing_after_interrupted_command`, on a loaded machine. The product was right.

**Cause.** The check started a daemon and waited for `status`, which succeeds without a host whose slots vote on standbys. `down` then found the port closed.

**Fix.** The seven places that wait for `status` after a start first wait until every running daemon listens.
