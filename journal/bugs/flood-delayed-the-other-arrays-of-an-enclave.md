# One array's flood delayed the other arrays of its enclaves

**Found by** the duration of `a_flood_of_requests_for_one_array_does_not_starve_another`, which passed, but rose from seconds to 87 s once arrays shared their sessions.

**Cause.** The transport limits an iteration's bytes, not its work. One read of 128 KiB holds thousands of `Inquire` messages, and each makes the member probe 12 peers.
The other arrays' messages wait behind those probes, in the lane and in the shared sessions' socket buffers.

**Fix.** In a lane with several members, each takes 256 messages per iteration, and the rest are dropped. The protocol repeats what is lost. The same test then took 1.7, 2.8 and 2.5 s, at the same load average of 60.

**Rejected.** A time quota per member: it needs a clock read per message, and a preempted lane would drop ordinary traffic.

**Test.** `a_member_that_shares_its_lane_takes_a_limited_number_of_messages_per_iteration`.
