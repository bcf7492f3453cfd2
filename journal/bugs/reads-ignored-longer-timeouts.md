# Reads and attaches failed after 5 s, whatever their timeouts

Model testers of the library and of client histories set timeouts of 60 s. On a slow link, or after a pause of the signer, reads failed after 5 s with "13 of 13 members answer".
An attach fenced the running signer, and then failed in the same way at every retry.

## Cause

An array read expires after a fixed `read_timeout`, counted from when it was queued. The volume passed that on to every operation, and to the attach.

## Fix

The volume repeats an expired read while an operation waits for it and the array is not known to be unavailable, and an expired label read until `attach_timeout`.
The writer restarts a read's timeout when it first sends it, so that replies in flight are not wasted.

Test: `an_expired_array_read_is_repeated_until_the_timeout_of_its_attach_or_operation`.
