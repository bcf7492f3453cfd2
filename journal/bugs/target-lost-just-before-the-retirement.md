# A target that is lost just before the retirement takes its sectors along

Found by a model tester of migration, and open. If a home of the target exceeds its fault limit after its last answer to the migration, the intact source still retires.

No protocol avoids that. The source's members decide on the messages that they have. A run in which the target fails just after its last message gives them the same messages as one in which it lives, where they must retire.
Letting the source serve again would need proof that the target never served, and a lost array cannot give that: the host could show blank enclaves while the real ones serve. The same loss a moment after the activation costs the same sectors.

The checks of the target limit the window to one operation timeout and 4 s, or longer for a record that was already proposed.
`a_target_that_is_lost_just_before_the_retirement_leaves_the_source_active` is expected to fail.
