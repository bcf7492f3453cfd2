# `down` for another volume kept a reinstalled host from its layout

A model tester of the runbooks argued this, and real processes confirmed it. A reinstalled host that had not yet reached its peers got a `down` that named no volume, or an earlier one. It then never asked for the layout, and its slots stayed down.

Every erasure ended the search for a layout, so that an erased host would not take the volume back from one that `down` had yet to reach. The search now goes on, and skips only the volumes that this daemon has erased.

The test is `down_for_no_volume_or_an_earlier_one_does_not_keep_a_reinstalled_host_from_its_layout`.
