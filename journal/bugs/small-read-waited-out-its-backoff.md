# A small read waited out its backoff after a reconnection

**Found by** a model that read the code.

**Cause.** A batch of more than 4 sectors is repeated when its member acknowledges a later message. A smaller one had only its timer, which an outage raises to 1 s.

**Fix.** It now has both.

**Test.** `a_read_does_not_wait_for_its_backoff_once_the_members_reconnect`.
