# Catch-up congested a slow network

**Found by** the first run of 64 arrays on 13 machines (round trip 2.4 ms, a signer link that saturates near 3.4 Gbit/s). After the fill, 20,000 updates/s
fell to 1,492/s, and 177,645 operations were refused as overloaded. No answer was wrong. Loopback and the simulator have no shared bottleneck, and showed nothing.

**Evidence.** The home members had caught up 2.1 million writes and sent 115 GB. That is up to 55 KB per write, where six peers' shards are 5 KB. Their send queues dropped 65,412 frames.

**Schedule.**

1. TCP loses a segment on one link and waits 200 ms. After 100 ms the writer takes the member for stalled, and stops sending it entries.
2. The member learns `commit` from its peers, and 20 ms later asks all 12 for entries, some of which are merely queued on the writer's link.
3. The replies take longer than 20 ms, so it asks all 12 again after 20, 40 and 80 ms. Each answers each request with up to 150 KB.
4. That traffic delays other links, whose members do the same.

**Wrong guess.** Hedged reads were suspected first, because their round-trip estimate ignores retried requests. The counters pointed at catch-up instead.

**Fix.**

- The stall timeout is 500 ms, above TCP's shortest retransmission timeout.
- A member that hears from the writer, and has no hole in what the writer claims to have sent, waits 300 ms before it asks its peers.
- It asks 6 peers, then those not yet asked, then those that have not answered, and only then all. The timeout is at least four times the last reply's delay.

The four changes were measured only together. Three 10 s runs after the next fill had no refusal. In the one with updates, 92,493 writes were caught up, and all that the homes sent, reads included, was 1.0 GB.
A 10 s run before the fix had 85,538 and 3.7 GB.
