# Four seeds after the flow control

The simulator found them in a million seeds of `d99b78e6`. All four passed on `5bf34ebc` and on release 0.4.0, so a regression of the new windows of refill and catch-up seemed possible.
None is one. The windows only changed the schedules, and each now has a scripted test.

| seed | what the oracle reported | cause |
|---|---|---|
| 27021731005 | A successor holds an overwritten shard below `stable` | [The oracle](oracle-misjudged-retained-tables.md) |
| 27021491342 | A joiner has no spare of a protected version | [The oracle](oracle-misjudged-retained-tables.md) |
| 27021201479 | A candidate neither votes nor exits | [Another host's candidate had promised](promised-successor-hid-a-declared-death.md) |
| 27021997621 | A signer's operations do not finish | [Lost sectors had every line](lost-sectors-kept-every-line.md) |
