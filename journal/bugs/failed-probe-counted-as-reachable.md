# A probe that could not run counted as reachable

Found by a model tester, by reading.

## Symptom

A host without free descriptors reported no unreachable peer, so `status` could miss a firewall.

## Cause

The error of the whole call became an empty list of results.

## Fix

Each such probe has failed, so that host's members count as cut off.

## Tests

`a_host_that_cannot_probe_its_peers_does_not_report_them_as_reachable`.
