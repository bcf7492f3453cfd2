# A missing sector meant sector 0

Found by a model tester. `volume.discard(wallets.get(name))` for an unknown name discarded sector 0. Every other Python call took `None` for 0 too, and so did the server for a generated client that left the field out.

**Cause.** protobuf takes `None` for an absent field, and `sector` had no presence, so absent and 0 were one message.

**Fix.** `sector` is `optional` in the four requests, and the server refuses one without it. The Python package raises `TypeError` for anything but an integer, also for `False` and for a version's parts.

**Cost.** A client that was generated from the earlier file omits a sector of 0, so its calls on sector 0 are now refused until it is generated again. No server can tell that client from one that forgot the field. The new file works with the earlier server, so clients can be upgraded first. One of the project's own tests read sector 0 with an empty request, and now names it.

**Tests.** `a_request_without_a_sector_is_refused` and `test_a_sector_that_is_no_integer_is_not_sector_zero`.
