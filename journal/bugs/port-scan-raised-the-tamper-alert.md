# Junk from any connection raised the critical tamper alert

An invalid frame before the handshake was counted in `tampered_count`, like a frame of a session that failed its authentication. Anyone who could connect could page the operator, and hide real tampering in the noise.

Invalid frames before a session now count as `junk_count`, which has no alert. `junk_without_a_session_is_not_counted_as_tampering` covers it.
