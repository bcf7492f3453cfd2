# `recover` spent half its time on pairs of different sectors

Found by a model tester with `perf`, on 13 daemons of which 5 lost power. It took 4 s for 12,800 sectors and 13 to 15 s for 300,000, so the cause was no fixed wait.

## Cause

After a majority seal, each joiner proves the loss of every sector with two gathers. `finish_repair` offered each shortage of the second gather to those of the first in turn, and `Shortage::confirm` compared the slots' recurrence counts also for different sectors. That was 38% of the samples of two voters and two joiners.

## Fix

`finish_repair` looks up the shortage of the same sector, and confirms only that. In two alternating pairs of runs with 300,000 sectors, `recover --all` took 13.9 and 13.0 s before, and 6.8 and 8.9 s after. These are development builds on a loaded machine, and the later one has some unrelated commits. A release build may gain less.

About 2 s pass from the daemons' start to the plan. The remaining profile is flat. Each of the five joiners still fetches every surviving shard twice, although they cannot decode.
