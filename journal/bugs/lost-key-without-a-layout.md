# `rotate-key` restored no control if `layout.json` was lost with the key

Found by a model tester of the commands' fixes. The command succeeded, and `status` then found no volume. Without a valid layout to compare with, it endorsed none.

It now endorses the layout that a majority of the hosts report identically, and fails if they have layouts and disagree. The test is `a_lost_key_is_replaced_also_from_a_directory_without_a_layout`.
