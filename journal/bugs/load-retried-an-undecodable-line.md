# The background load retried an unreadable line without end

Found by the simulator: seed 80211922, one of 300,000 on `33c294e1`, with `progress: waited 31 s without faults until the background load ends`.

The run has three corrupted cells, and one of the cache array's five members exits and is not replaced. The other four answer each fetch of line 2 with the same version, yet the read ends as `Unavailable` after 500 ms, and the load asks again. The members repeat their own fetch of that line too.

Two of the four count a cell as damaged, and a decode needs three shards. So the read cannot succeed, and the line cannot be declared lost while the fifth slot has not answered. A caller's read of that sector timed out too, which the oracle allows.

**The oracle was wrong.** The load must keep such a line: `keep_volume_in_memory` needs its copy once the member returns. The oracle now allows one unloaded sector for each whose read it has excused, and none once the outage has ended.

**A bug beside it, found by reading.** A failed line was requested again before all others, so 128 such lines stopped the whole load. It now follows them, as a home's sector does.

**Tests.** `the_background_load_keeps_an_undecodable_line_until_its_silent_member_returns` and `unavailable_lines_do_not_keep_the_others_from_loading`.
