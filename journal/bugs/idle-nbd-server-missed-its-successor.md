# An idle NBD server never learned that it was fenced

**Found by** a model tester. After a takeover, SQLite above the first server kept returning an old counter and a deleted key from its cache. No request reached the server, so it never exited.

**Cause.** A member tells a fenced signer only in answer to a request.

| option | result |
|---|---|
| Members notify the old signer | The host can drop the notice |
| The server reads a sector periodically | It depends on that sector's home, and every application would write it again |
| **`Volume::wait_fenced`** | Chosen. While a caller waits, the volume thread requests a confirmation every 200 ms, which reads share |

A hidden successor and an outage look alike, so an idle server exits after either within 2 s. That costs an idle mount its device in a longer outage of the cache array; `--fence-seconds` moves the limit.
A held request keeps the server alive for `--timeout-seconds`, or the fix would undo [that of short outages](nbd-passed-on-a-short-outage.md). Neither rule makes a cache fresh, and the guide says so.

The timeout counts from the open check, not from the last answer. Otherwise each pause of the server's own process would end it.

**Tests.** `an_idle_server_exits_once_it_is_fenced`, `an_idle_server_exits_if_the_cache_array_does_not_confirm_it`, `an_idle_signer_exits_once_it_is_fenced`, `a_fence_waiter_follows_the_migration`.
