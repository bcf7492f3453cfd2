# `move` could not empty a host whose slots crash-looped

Found by changing the IP address behind a host's name.

`move` took a slot only while all other members of its array voted, which never holds for a host with two failing slots. `move --dead` refused because the host answered.

A member that is down now moves at once, because that costs its array nothing. The test is `move_crash_looping_host`.
