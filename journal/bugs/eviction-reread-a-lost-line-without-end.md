# Eviction read an unreadable line without end

A model tester found it by reading. While a batch waited for lines, each failed load of a line started the next eviction, which chose the same line.

Failures alone now try each line once. A write, a commit or a successful read of the line starts eviction again.

Test: `eviction_stops_at_an_unreadable_line_until_a_read_of_it_succeeds`.

The same tester suspected that a discard waits for later writes to its home. It waits only for those sent before its tombstone's write-back is due (`a_discard_waits_for_no_later_write_to_its_home`).
