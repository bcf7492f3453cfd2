# A dialer admitted a member below the minimum protocol version

Only the listener checked `min_member_version`. A member that dialed an enclave of version 5 got a session with it again.
`raising_min_member_version_disconnects_older_members_and_no_client` failed whenever that dial ended before the older enclave's own.

Both sides of the handshake now call `check_version`.
