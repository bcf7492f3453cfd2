# `status` failed in a read-only directory

**Found by** a model tester of runbooks, on real processes.

**How it showed.** In a read-only directory without `layout.json`, `status` failed with "cannot write".

**Cause.** The command saved the hosts' layout, and then read it from the file.

**Fix.** It uses the fetched layout, and ignores a failed save, as it already did for a newer generation.

**Test.** `status_needs_no_writable_directory_to_take_the_layout_from_the_hosts`.
