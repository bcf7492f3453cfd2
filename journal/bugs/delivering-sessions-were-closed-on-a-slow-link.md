# Sessions that were delivering were closed on a slow link

Found by a model tester of the transport. After one burst of 2,000 writes on 2 Mbit/s, no write succeeded for about 4 minutes or more. The signer opened hundreds of connections, and sent 56 to 58 MiB for 7 MiB of sectors.

## Cause

Probes wait behind the writes, and a member answered only whole frames. So the signer closed a delivering session after about 5 s, and sent its window again.

By reading, relays add a second cycle: a full packet times out, the session moves to a socket, an empty packet is answered, and the session moves back. Each move discards its backlog.

## Fix

While reads end inside a frame, the receiver sends hints every 500 ms. They are sealed, and every release accepts them as proof of liveness. A relay that times out within 30 s of a return is left for 30 s.

The signer then served again after 65 s without relays and 73 s with them, and sent 16 and 18 MiB. That is the time that the link needs for those bytes. The two changes were measured only together.

Cost: up to 30 s on direct connections after two relay timeouts. A corrupt length prefix on a busy link can hold a session until the receiver's keepalive ends it, after about 27 s. Members of earlier releases send no such hints.

## Tests

`a_session_stays_open_while_its_probes_wait_behind_a_slow_frame`, `a_session_stays_direct_if_its_relay_times_out_again_after_a_return`.
