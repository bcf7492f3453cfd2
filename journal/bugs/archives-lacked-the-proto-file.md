# The archives lacked the Python package's sources

**Found by** a model tester.

**How it showed.** `python -m build` failed, and a user of the release archive could install no Python package and generate no gRPC client.

**Cause.** The build hook read `../proto`, which is outside a source archive. The tests built only the wheel, from the checkout. The release archive's script copied neither directory.

**Fix.** `python/proto` is a link, which the source archive resolves. The release archive has `python/` and `proto/`.

**Test.** `scripts/test-python` builds its wheel from the source archive, and `scripts/check-packaging` looks for the file in the release archive.
