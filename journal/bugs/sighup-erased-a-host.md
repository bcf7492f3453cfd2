# SIGHUP erased a host's enclaves

Found by sending it to a local cluster's host, as a log rotation would. The default action ended the host, each enclave saw its control socket close, and the volume was gone.

Ignoring the signal fixes only that case, so [enclaves now outlive their host](../adoption.md), in sessions of their own. Both programs ignore SIGHUP as well.

The tests are `sighup_ends_neither_a_host_nor_an_enclave` and `a_host_adopts_its_enclaves_however_it_ended`.
