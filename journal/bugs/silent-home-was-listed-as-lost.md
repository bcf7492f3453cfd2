# `migrate` reported a paused home as lost

Found by a model tester of the migration's fixes. A retired source had one lost home and one paused home. `migrate` listed the sectors of both as "lost, and permanently unavailable", and giving that list up discarded 10 intact sectors.

The probe and the copy each kept only their first failure, which then stood for every missing home. Both now keep a failure that is no loss, if there is one.
Without a cache array, `migrate` so offers no list until every missing home is lost. With one it lists every unreadable sector as before, and names the silent home.

The test is `a_silent_home_is_not_reported_as_lost_beside_a_lost_one`.
