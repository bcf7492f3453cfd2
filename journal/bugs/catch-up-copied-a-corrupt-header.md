# Catch-up copied a corrupt header

**Found by** the simulator, in 10 of the first 40,000 seeds that flipped header bits. No release has it.

**How it showed.** A successor or a lagging member stored a wrong header under a valid tag.

**Cause.** The primary's tag covers the header. `iter_log` omitted a primary with a bad tag, but still listed the header beside the intact spare or the version.

**Fix.** The log lists a header only with a valid primary.

**Test.** `a_successor_does_not_copy_a_corrupt_header_from_the_log`.
