# An attach can outlast `attach_timeout` (open)

Found by a model's comparison of the documents. `attach_timeout` should bound an attach, but each label that arrives restarts it. On a slow link an attach so takes as long as its labels do.

The predecessor is fenced by then, and a new attach starts again with the first label. With a fixed deadline, no attach on that link would ever finish. A bound needs an attach that can resume, which was not built. A caller can drop the future at its own deadline.

`an_attach_ends_at_its_timeout_although_labels_arrive` is expected to fail.
