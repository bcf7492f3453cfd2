# The background load retries an unreadable line without end (open)

Found by the simulator: seed 80211922, one of 300,000 on `33c294e1`, with `progress: waited 31 s without faults until the background load ends`.

The run has three corrupted cells, and one of the cache array's five members exits and is not replaced. The other four answer each fetch of line 2 with the same version, yet the read ends as `Unavailable` after 500 ms, and the load asks again. The members repeat their own fetch of that line too.

My reading, not confirmed: the four shards do not decode, and the line cannot be declared lost while the fifth slot has not answered. The refusal would then be right, and the oracle, which lets a caller's read time out in that state, would be too strict for the load. No read returned a wrong value. The oracle is unchanged until that is confirmed.
