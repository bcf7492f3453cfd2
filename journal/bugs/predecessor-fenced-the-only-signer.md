# Without a cache array, a closed predecessor fenced the only signer

A model tester of the library ran one signer while home 1 was paused, and the next while home 0 was. Both took epoch 2. When home 0 resumed, the second failed for good as `Fenced`, in 4 of 4 runs.

## Cause

The epoch comes from the homes that answer. The volume took any owner with an equal or higher epoch for a successor.

## Fix

The owner of a home is a successor only if this signer has attached that home, or has probed it with a lower epoch. Otherwise only that home's sectors fail, as `Unavailable` with the cause `OtherOwner`, which says to attach again.
A new attach probes the home, and takes a higher epoch.

Taking the home under a higher epoch would serve it at once. It was rejected, because the owner may as well be a real successor, which a stale signer would then fence.

Test: `a_predecessor_whose_home_was_silent_does_not_fence_the_only_signer`.

## Cost

`UnavailableCause` has a new variant. The signer does not serve that home until it attaches again.
The first version of the fix left that error retryable, so a caller would have repeated it for ever. The NBD server and the example signer now exit on it, as they did on `Fenced`.

The NBD server exits on `OtherOwner`: `a_server_whose_home_has_another_owner_answers_with_an_error_and_exits`.

The tester's script now stops at its setup, because such an attach [needs every home that is not lost](predecessor-serves-an-unreached-home.md). A copy that expects this refusal passes. Only a faked loss still leads to this state.
