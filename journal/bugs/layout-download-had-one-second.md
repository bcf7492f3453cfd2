# A host had one second to download the layout

**Found by** a model tester, by reading.

**How it showed.** Behind a slow link, a reinstalled host never got the layout, so its slots never started.

**Cause.** The download had the timeout of a heartbeat. It shared a thread with the expiry of drains, which could not wait longer. The recovery of votes, which can contain a layout, had the same timeout.

**Fix.** Both have the timeout of an ordinary request, and the local work has a thread of its own. Only the query during a daemon's start keeps the short timeout.

**Cost.** A silent peer delays a round by 5 s, or by 120 s if it falls silent within a request.

**Test.** `a_reinstalled_host_downloads_the_layout_over_a_slow_link`.
