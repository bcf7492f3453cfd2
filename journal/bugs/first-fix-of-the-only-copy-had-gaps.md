# The first fix of the only copy had gaps, and caused new faults

A model tester found these on real processes, and the simulator the last one. None was in a release. [The rule](../only-copy.md) is unchanged.

| how it showed | cause | fix | test |
|---|---|---|---|
| Refused calls during an outage lost 9,221 of 40,000 cached sectors | An entry was retained again at each eviction, until the duplicates filled the limit | An entry is retained once | `repeated_evictions_of_the_same_sectors_do_not_exhaust_the_retention` |
| A fenced signer's restore skipped 149 of 8,192 sectors under load | A write to a new line replaced the home's value in memory, and never committed | The entry keeps the home's value until that line commits | `a_fenced_signer_restores_a_sector_whose_new_line_has_not_committed` |
| One lost home ended the offer for all homes | Its error fails a whole batch, and was taken for a lost volume | Only a copy whose own read reports the loss is given up | `a_lost_home_does_not_end_the_offer_to_another_home` |
| The offer never attached after the machines were replaced | It used the addresses of the first attach | It uses those of the last sessions | `the_offer_reaches_members_that_have_all_moved_since_the_attach` |
| The offer fenced a successor that was cut off for 15 s, and nobody served | It waited like a standby from the moment of the fencing | It starts at the close. [A closing signer can still do that](closing-signer-fences-a-cut-off-successor.md), and `nbd` and the example signer close when they are fenced | `a_fenced_server_attaches_only_at_its_close` |
| `serve` refused to start without `--force` | The fenced signer's sessions with the silent home counted as a connected signer | Only the newest epoch's sessions count | `a_fenced_signers_sessions_with_a_home_do_not_refuse_an_unforced_attach` |
| The example signer's caller hung | The waiting close read no request | It answers `retry` meanwhile. Closing standard output gave no end of file where standard error shares the pipe | `a_fenced_example_signer_answers_while_its_close_waits` |
| Seeds 27011007778 and 27010171260: a recovered home never attached | Each flap of the quorum restarted the wait for a dead owner | The wait lasts as long as the majority seal is the same | `a_quorum_that_flaps_does_not_restart_the_wait_for_a_hung_owner` |

**Cost.** An entry is larger by one value, and a write to a new line keeps the previous body for one round trip.
