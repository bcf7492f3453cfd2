# An outage of the signer's network in a cutover stopped the signer

Found by a model tester of the commands' fixes. After 8 s of dropped packets from the retirement on, every call failed with `UnfinishedCutover`. The new check of the target ended the migration after one failed read, and an outage on the signer's side fails that read too.

A silent target now only suspends the renewal of the request, which then expires on the members. The cutover resumes when the target answers, and ends only if the target is lost, fenced or closed.
The test is `a_cutover_resumes_after_an_outage_of_the_signers_network`.
