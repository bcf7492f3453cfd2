# `restart-host` ended the daemon over a mistyped address

**Found by** a model tester of planned work.

**How it showed.** With a wrong IP address in a new `metrics_address`, the new daemon exited.

**Cause.** The check before the restart only parsed `hosts.toml`.

**Fix.** It binds the control, metrics and relay addresses first. For a port that the running daemon holds, it tests only the IP address. It also loads the keys.

**Test.** `a_daemon_is_not_restarted_with_an_address_on_which_it_cannot_listen`.
