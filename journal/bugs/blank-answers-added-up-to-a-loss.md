# The signer reported an intact array as `Lost`

Model testers of freshness and of healing showed this on real processes in two ways. NBD turned it into `EIO`.

- A paused signer read three old `Blank` answers after those members had refilled, and then one from a fourth slot.
- A signer on the small side of a partition reached four blank enclaves, whose slots had long been healed on other machines.

## Cause

The writer dated a `Blank` by its receipt, and counted it without any sign that its record was the newest. Only vacant slots needed that.

## Fix

One rule covers blank, vacant and stalled slots. Once more than 3 seem unfilled, the writer asks again in two rounds, 500 ms apart. Each round needs an answer from every such slot that is not vacant,
in the same segment, and from 4 voters or 10 slots. No refill can have ended in a later segment while 4 voters stay in this one.

`Blank` has no request id, so the second round stands in for one. A host that delays chosen frames can still fake a loss, as it can by starting blank enclaves.

Tests: `delayed_blank_answers_do_not_make_an_array_lost` and `blank_enclaves_beside_a_silent_majority_do_not_make_an_array_lost`.

## Cost

`Lost` comes at least 1 s after the fourth blank answer. A lost array of which fewer than 4 voters and 10 slots answer stays `Unavailable`.
