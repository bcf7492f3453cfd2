# `restart-host` abandoned the enclaves of a moved directory

Found by a model tester of reports, on real processes.

## Symptom

After the directory had moved behind a symbolic link, the new daemon found no enclave and reported their ports as taken.

## Cause

The enclaves' socket names hash the canonical path.

## Fix

A daemon also searches under the path as given, and `restart-host` refuses if the next daemon would miss any enclave. `down` does not search there, because the link may lead to another volume.

## Tests

`a_host_adopts_its_enclaves_behind_a_new_symbolic_link_or_refuses_to_restart`.
