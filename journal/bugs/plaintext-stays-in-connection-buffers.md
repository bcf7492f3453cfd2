# A deleted key stays in the buffers of an open connection

Known from the manual. **Open.** `serve` wipes every block that it frees, so a key is gone once the connections that carried it have closed. Until then, copies remain in buffers that are reused: the HTTP/2 library's read and write buffer of each connection, and the two of each `Execute` stream.

One fix was built, and failed. The connection's wrapper zeroed the unused part of the read buffer before each read, which is the only part that it may write. A sector with 128 copies of a key was written, read and erased. The server then had 133 copies in both runs, against 133 and 134 without the change. Eight further writes of zeros removed none, so they are not in a read buffer that later requests overwrite. The wrapper gets the write buffer only as an immutable slice.

The options below were judged from the libraries' source.

| option | why not |
|---|---|
| A wiping allocator | `serve` has it, but these blocks are not freed |
| Wipe a frame after its use | The libraries hand out only shared, immutable slices, which may also be static |
| Feed the reader padding frames until its buffer has been overwritten | It misses the write buffer, to which the library copies the first 256 bytes of a reply |
| Close every connection at `wait_erased` | It ends `Execute` streams and scans, and the caller's own connection outlasts the answer |
| Encrypt payloads between the socket and the codec | It needs a second HTTP/2 parser, and keys that are deleted per message |

The remaining fix is an option of `h2` and `tonic` to wipe consumed bytes. In Python, `bytes`, the protobuf arenas and the gRPC core's buffers are beyond the package's control. `nbd` has no `wait_erased`, and no other signer can call it while `nbd` serves.

**Test.** `test_an_erased_key_leaves_the_buffers_of_an_open_connection`, which is expected to fail.
