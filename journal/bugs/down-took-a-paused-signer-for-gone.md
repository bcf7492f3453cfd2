# `down` took a paused signer for one that had exited

A model tester saw `down` erase the volume of a signer that had been paused for 70 s. Members close a silent session within 28 s, and then reported no signer.

A member now also reports whether its owner's session ended in silence, and `down` counts that as no answer. An exit closes the sockets, so it is not affected.
A member that joined after the pause began, or whose relay closed the session first, cannot know. Four such members still rule a signer out.

Cost: after the signer's machine has died, `down` needs `--force`, or one attach such as `ramvault read`. The test is `down_refuses_under_a_paused_signer_whose_sessions_have_timed_out`.
