# One replayed `Hello` made an enclave allocate 440 MB

A model tester of the transport recorded one cleartext `Hello`, repeated it on 32 connections, and read the answers slowly. It needed no key.
Under an address-space limit of 288 MiB four members of the cache array aborted, and the volume was lost.

## Cause

The listener queued a `Welcome` for every copy. Only the 4 MiB send queue bounded that, and each of its two buffers doubles as it grows.

## Fix

A connection answers 16 copies, and counts the rest as junk. A dialer sends at most 11 before its timeout.
Answering only while the queue is empty was rejected: the kernel's socket buffers would still fill.

The other replies before a session were checked. A corrupt `Hello` gets at most 9 refusals, and a sealed frame that does not open gets none.
What remains is one incomplete frame of 256 KiB for each of 32 connections, for 3 s.

`answers_only_a_few_copies_of_a_replayed_hello` got 52,864 bytes for 128 copies without the fix. The tester's script passes.

## Cost

If a network duplicates a `Hello` 16 times and drops every answer, the dialer waits out its 3 s and dials again.
