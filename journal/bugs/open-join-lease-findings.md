# Open findings of the join leases

Each can give a domain a fourth voter during [an upgrade from 0.3.0](../failure-domains.md#the-upgrade-window). They have since been [fixed](retired-hosts-capacity-was-reused.md) for the hosts that this release retires, and the seed is [traced and fixed](pending-join-outlived-the-domains.md).

## A host is retired during its lease

**Found by** a model tester of hosts, on real processes.

**Cause.** Commands reuse a retired host's capacity while its last lease, of 8 s, is valid. A voter that joins during that lease outlasts it, so a wait must precede the check of the capacity, and that check must count the voter.

These options were argued, and none is built.

| option | verdict |
|---|---|
| The retiring command waits | A killed or concurrent command skips the wait |
| No host grants a lease until 8 s after it has applied a layout | The retired host joins first, and the delayed member is the fourth. Each round of an upgrade would wait too |
| An acceptor confirms its vote only once the leases that it confirmed have expired | `GetVotes` does not say that it is for a lease, and a restart forgets the time. It also has the next row's gap |
| Before it places anything, each command waits 8 s on its base layout, plus the 3 s for which voters keep a `Join`, and reads the status again | The best one: it holds for killed and concurrent commands. But the status charges an unreported voter only to the silent hosts of `hosts.toml`, from which a retired host may be removed. Each placement would also have to be planned again |

**Tests.** `a_host_that_is_retired_during_its_lease_adds_no_fourth_voter_beside_an_old_voter`, and for the second row `a_retired_host_that_joined_during_its_lease_leaves_no_capacity_for_a_later_move`. Both have only the protocol's side, because the simulator runs no commands.

## An adopted enclave of 0.3.0 needs no lease

**Found by** a model, by reading, and confirmed in one run on real processes.

**How it showed.** A retired host started the daemon of 0.3.0 while the other daemons were down and the voters paused. This release's daemon adopted its blank enclaves. The voters resumed 12 s later, and the retired host got a voter. With this release's daemon from the start, it got none.

**Cause.** An enclave of 0.3.0 needs a lease only if it was assigned as a standby, or has heard its incumbent. No later request changes that. The daemon could restart such an enclave, but might then end one that has just joined.

**Test.** None of its own. The voters' side is `a_retired_daemon_of_the_old_release_adds_no_fourth_voter_beside_an_old_voter`.

## A reinstalled host recovers an outdated generation

**Found by** a model, in a second reading of `is_placement_current`, which found that rule correct while no host loses its votes.

**Cause.** A majority of generation G's acceptors accepts G+1, which changes the acceptors, and misses its publication. The other acceptors of G+1 decide G+2. One of them is reinstalled, reaches only the first majority, and recovers its votes at G. It then counts as an acceptor of G+1 that has not voted, and confirms a placement that G+2 has changed.

By reading, it can also vote on G+2 again, even outside an upgrade, so that this generation gets two contents.

**Test.** `a_host_that_recovered_an_outdated_generation_confirms_no_placement`, for the confirmation. It is [fixed](restored-votes-decided-two-layouts.md).

## A seed that is not traced

Seed 4117005780, found by the simulator, gives a slot of a 6-slot array to a full domain. The record has format 5, no domains and members of two releases, so this too happens during an upgrade. It is not known whether it is one of the cases above, another one, or an error of the simulator's model of leases. Its test is `a_record_without_domains_overfills_no_domain`.
