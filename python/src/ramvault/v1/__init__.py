"""The messages of volume.proto, which the build generates."""
