# `down` erased a volume in use, and reported hosts that it never asked

`down --yes` checked for no signer. It also asked only the hosts of `hosts.toml`, so with one removed it reported an erased volume while that host's enclaves ran.

It now refuses while a signer is connected or cannot be ruled out, compares the layout's hosts with the list, and asks each host afterwards whether it runs an enclave.
"Too few members answer" alone would have blocked the second run of an incomplete `down` forever, so slots that an answering host does not run count as having no signer.

The tests are `down_refuses_under_a_signer_with_or_without_the_host` and `down_keeps_the_credential_until_it_has_seen_every_host_erased`.
