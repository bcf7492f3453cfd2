# An interrupted Python scan ended normally without its last sectors

Found by a model tester. A signal handler raised inside `next`, as Ctrl-C does, and the caller continued the same scan. It ended normally with 9,984 of 10,000 sectors.

**Cause.** The package handled only gRPC's own errors. The interrupted receive stayed open, so each later one returned the previous response, and the stream's end came while the last was still stored.

**Fix.** Any other exception cancels the call, and every later `next` raises `UnavailableError`. The cost is that the caller must start another scan.

**Test.** `test_an_interrupted_scan_never_passes_for_a_complete_one`.
