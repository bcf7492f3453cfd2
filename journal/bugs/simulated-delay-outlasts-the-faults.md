# A delayed message outlasts the simulator's faults

**Found by** the simulator, with seeds 2021695527 and 2021828977 on b7a330c.

**How it shows.** `ramvault simulate --seed 2021695527 --trace` fails because a `wait_erased` times out after 5 s "without faults".

**Cause.** A successor has died while it was filling. One of its `Prefill` requests was delayed before the faults stopped, and arrives 2.7 s after that (2.2 s in the second seed). It renews the incumbent's hold on `stable` for the 3 s of `HOLD_LIFETIME`, beyond the call's timeout. The check ignores that delayed messages are still in transit.

**Fix.** A final `wait_erased` may time out within 4 s after a dead candidate's `Prefill` has arrived, and is then repeated. Excusing every call while any delayed message is in transit was rejected: a third of the seeds delay messages by up to 3 s, which can span their whole final check.

**Test.** Both seeds pass on 7d9eefd with this change.
