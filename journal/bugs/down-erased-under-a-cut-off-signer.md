# `down` erased the volume of a signer that was cut off

Found by a model tester of the commands' fixes. On a deployment, a signer's packets were dropped for 5 s, and `down` without `--force` succeeded. It also did under a paused signer on members of the previous release.
The check looked for evidence of a timeout. A relay closes the members' sockets after 3 s, which looked like an exit, and the older members' missing field read as "no timeout".

Now the check needs the signer's own word. A closing signer sends `OwnerHasDetached`, and so many members must have it that the others are no read quorum. A volume that never had a signer, is not active, or has that many blank members needs none.
Rejected: a relay that leaves the sockets open. A signer that gets no answers closes its sessions too, and a member that joins later knows nothing.

Cost: `down` needs `--force`, or one `ramvault read` first, after a signer that exited without `close` or is of an older release, and after [members of 0.4.0 were replaced](down-needed-force-after-an-upgrade.md) without a signer. Older members and hosts always need `--force`.
The tests are `down_refuses_behind_relays_until_a_signer_has_closed_the_volume` and `older_blank_and_sealed_members_prove_nothing`.
