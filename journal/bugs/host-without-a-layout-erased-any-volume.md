# A host without a layout erased its enclaves for any `down`

A host refuses a request for another volume by comparing it with its layout. A daemon that has lost its state file adopts its enclaves, and has no layout until it reaches another host.
Meanwhile it obeyed a `down` from any directory with the control key, even one that named no volume. If every host had lost its state, that erased the volume, without the check for a signer.

Such a host now erases only if each enclave reports one of the array ids that the request lists. `a_host_without_a_layout_erases_only_the_volume_of_its_enclaves` is the test.
