# SIGHUP dropped the only copy

**Found by** a review of [the rule of the only copy](../only-copy.md).

**How it showed.** Closing the terminal of `serve`, `nbd` or the example signer killed the process without a close. It dropped the only copy of a home, and `serve` wrote no last backup.

**Cause.** Only SIGINT and SIGTERM had handlers.

**Fix.** SIGHUP starts the same stop as SIGTERM. It never forces the exit, because a closed terminal sends it more than once, and nobody has read the warning. It gets no handler if the process started with it ignored, as under `nohup`. The example signer no longer reports a failed log write, which would panic on a closed terminal.

**Cost.** A signer can outlive its terminal. SIGHUP counts as the first signal, so one SIGTERM after the warning then forces the exit.

**Tests.** `only_copy::hangup` in the `cli` suite.
