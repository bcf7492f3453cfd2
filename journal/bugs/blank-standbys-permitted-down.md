# Four blank standbys let `down` erase a volume under its signer

A model tester of the fixes cut off two of seven hosts and the signer for longer than the grace period. `down --yes`, without `--force`, erased the other five hosts. Release 0.2.0 does the same.

`down` needs four members that cannot be serving a signer, and counted any blank enclave as one. But for a cut-off slot, `status` shows the standby's blank candidate in place of the silent member.

A blank enclave now counts as no answer if its incumbent may be alive or a host is silent, unless the array is proven lost. The migration check uses the same answers.
The cost: `down` needs `--force` for an unavailable array whose remaining members have not heard the signer close.

`blank_standbys_do_not_answer_for_cut_off_members` fails without the fix.
