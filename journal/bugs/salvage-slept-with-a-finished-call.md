# `export --salvage` slept with a finished call

**Found by** two models, in `a_salvage_keeps_the_newer_of_each_home_copy_and_its_backup` on a loaded machine.

**How it showed.** The command used no CPU and wrote nothing until it was killed, 8 minutes later.

**Cause.** Without a cache array, `poll_command` grants each confirmation itself, and so completes the snapshot's start. The driver had already collected that iteration's completions. The finished call had no deadline left, so the driver slept until some array's event, and none came if the homes had already reported everything. The first guess, that the close waited for the lost array, was wrong.

**Fix.** `poll_timeout` is due at once while such an attachment has a completion. Other attachments pay one branch.

**Test.** `a_completion_that_poll_command_causes_wakes_the_driver`.
