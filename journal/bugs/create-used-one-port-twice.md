# `create` used one port twice

**Found by** a model tester, who rebooted a host during `create`.

**How it showed.** `create` failed at its standbys with "the layout has two conflicting uses of the address". With other timing, the host refused the first layout. Either way a volume remained that only `down` removed.

**Cause.** The host rebooted after it had started its initial members. It then returned a member's port as its spare address. Only later generations were checked for that.

**Fix.** `create` checks the first layout before it saves anything, and can then be run again.

**Test.** `a_reboot_during_create_leaves_no_volume_with_two_uses_of_one_port`.
