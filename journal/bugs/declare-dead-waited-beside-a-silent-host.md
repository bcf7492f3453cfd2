# `declare-dead` waited beside a silent host

**Found by** a model tester, on real processes.

**How it showed.** Seven members were dead, and one machine stayed off. The declaration took effect, but the command failed after 60 s with "no enclave has joined". With that host removed from `hosts.toml`, it could fail with "hosts.toml has no host named".

**Cause.** The command waited for the state `lost`. `status` withholds that while a silent host could run members of a later record. It also looked up the host before it had checked that the slot has an enclave.

**Fix.** It waits until more members are dead than the array can lose, which is the rule by which it accepts the declaration, and warns if the state stays `unavailable`. A slot without an enclave is refused by name.

**Rejected.** Reporting `lost`. The declaration covers the named members, and says nothing of what else the silent host runs.

**Tests.** `declare_dead_succeeds_although_a_silent_host_keeps_the_array_unavailable`, `declare_dead_names_the_slot_of_a_host_that_hosts_toml_omits`.
