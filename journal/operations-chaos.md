# Fault testing of hosts and commands

## Problem

`ramvault chaos` and the simulator test the protocol, with one in-process supervisor. Every known way to lose a volume by accident was elsewhere:
a check in a command, followed by a kill in a host. Nothing ran real daemons and commands against each other under faults.

## Choices

| question | options | choice |
|---|---|---|
| Where hosts run | Loopback with the frame proxy; network namespaces | Namespaces. The proxy does not carry control connections, and loopback cannot tell a host's packets from an operator's. A namespace also lists a machine's processes, which finds enclaves that a host has forgotten |
| How many hosts | 5; 7; 16 in 8 domains | 16. With 3 members in a domain, the default margin refuses an upgrade. With 2 on a host, it refuses a drain. One per host and two per domain allow both, and leave 3 targets for a move |
| Which faults | Any; only those that the promises cover | One domain per round, and any number of daemons. A second domain would make every loss ambiguous |
| A refusal under faults | A failure; allowed | Allowed. A command that always refused would then pass, so each must succeed once at the end, without faults |
| Who observes | An operator's directory; one with the read-only key | The read-only key, so that the observer cannot publish a layout and hide a host that never catches up |
| A reboot | Restarting the daemon; a new boot id | A bind mount over the daemon's `boot_id`. A drain must outlast a restart of the daemon, and end with a reboot |

## Whether it finds anything

The first version checked only the history and convergence. A loss then needs two planned leaves and the domain fault within one refill, which takes a fraction of a second here.
So the run also reads the members' records until the domain fault starts, and fails when one shows two slots down.

The test of that check was a build whose default margin is 0, with `--arrays 1 --sectors 2048 --rate 300`:

| schedule | seed 1 | seed 2 |
|---|---|---|
| 1 to 3 commands per round, all kinds equally often | passed 217 s | passed 227 s |
| 2 to 4 commands, with `upgrade` and `move` twice and `drain` three times as often | failed at 26 s | failed at 53 s |

The wrong guess was that uniform draws would overlap enough. `restart-host` and `rotate-key` take no voter down, and `upgrade` and `move` exclude each other through the layout, so only a drain can meet a second leave.

## Found

- [A host that started on a full disk exited](bugs/host-start-on-a-full-disk.md), in the first run with `disk-full`.
- `scripts/check-upgrade` found that an `upgrade` command of 0.1.0 never finished against a new host with old enclaves: the host waited for a permission that those enclaves cannot request.
- The first 30-minute run ended after 886 s, from a fault of the harness: a simulated reboot kills every process in the machine's namespace, and hit the `nft` command that was ending a partition. The two now exclude each other.

## Not covered

Two domains at once, a reinstalled host, a deployment with 3 members per domain, `create`, `down` and `migrate`. A signer fault does not occur in these rounds.
A drain that is killed in the milliseconds after its last request leaves the host drained, as a finished one does. The run would report that as a failure to converge.
