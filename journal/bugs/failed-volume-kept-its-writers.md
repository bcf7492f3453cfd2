# A failed volume's array writers kept running

A model tester of the library found the plaintext of over 460 sectors in a signer 10 s after it was fenced, while it was cut off from one home. A model tester also suspected,
from the code, that an attach that has timed out keeps asking until its caller polls it. A schedule confirmed that: it fenced the owner 8 s after its failure.

## Cause

`fail_volume` cleared only the volume's own state. Each `ArrayWriter` kept its queue, its tail and its request to attach.

## Fix

`fail_volume` sends `Stop` to every writer. A request that a member already has still expires within 3 s.

Tests: `a_fenced_signer_keeps_no_plaintext_once_its_silent_home_has_answered` and `an_attach_that_has_timed_out_does_not_fence_the_owner`. The first required the wipe during the silence, until a fenced signer began to keep [the only copy](../only-copy.md).
