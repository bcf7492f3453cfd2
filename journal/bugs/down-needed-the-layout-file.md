# `down` could not stop a local cluster without `layout.json`

`down` took the volume's id only from that file, and the host refused a request without it. `up` refused too, so the enclaves could only be killed by hand.

A local `down` now uses the host's state file, or asks the host. A deployment's takes the layout from the hosts if its id is that of the directory's credential.
With neither file it still refuses, so that a copied key and host list erase nothing by accident.

The test is `local_layout_deleted`.
