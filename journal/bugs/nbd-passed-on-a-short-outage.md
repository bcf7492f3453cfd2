# A short partition reached NBD clients as `EIO`

The server retried only `Overloaded`. Clients treat `EIO` as final, so a 12 s partition that lost nothing left ext4 read-only.

It now retries `Unavailable` and timed-out writes. The library orders a repetition behind the first attempt, so repeating is safe in itself. Retrying alone would have added two faults:

- A held write could be repeated after a later write to the same bytes. Overlapping writes now queue per sector. A lock on the whole sector would have serialized sequential 512-byte writes, so it covers a byte range.
- A client that times out reconnects, sends its write again and goes on, while the old connection still holds that write and unread ones behind it. Those are dropped once the socket shows a hangup.

A longer `operation_timeout` was the smaller change, but the library refuses at once while it knows that an array is unavailable, and a stop would have waited for it.

The tests are `nbd_short_outage` and those in `nbd/tests/outage.rs`.
