# Open findings of the majority seal and the domain limit

None has a test yet. The findings that are fixed have their own files.

| finder | finding |
|---|---|
| the simulator; its oracle exempts both | A lost line without a header blocks every attach. A signer of version 5 reports a recoverable array as `Lost` |
| a model, by reading | A signer of version 5 acknowledges an open write whose body the seal lost. It may also release a line whose write-back the home lost |
| a model, by reading | A retired host with a domain's old name counts as a new domain. Between the daemons' upgrade and the rise of `min_release`, neither leases nor domain ids apply |
| a model tester, by reading | `recover` discards a ready candidate's table, and ignores a named member's open sessions. |
