# Members of protocol version 2 retired a source for a lost target

Found by a model tester of the commands' fixes. They keep a request to retire without expiry, so they retired the intact source after `migrate_to` had failed.

Both migrations now refuse a source in which such a member answers, unless it is retired already. One that was silent in that check gets no request while more than the loss tolerance of newer voters answer.
Cost: the source's enclaves must be upgraded first. The test is `a_source_member_of_protocol_version_2_stops_a_migration`.
