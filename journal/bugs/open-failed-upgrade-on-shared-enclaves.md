# A failed upgrade's test timed out on shared enclaves (open)

`failed_upgrade_restarts_member_later` pauses an enclave, lets `upgrade` time out, kills another host and resumes the enclave. On 950c7e05, with shared enclaves and a loaded machine, it once waited 120 s in vain for that member to vote and to report its refused leave.

The cause is not traced: the logs were gone, and 23 further runs passed. It may be a race of the setup, or a stall of the successor. The test runs on one member per enclave, for which it was written, so this schedule has no test on shared enclaves.
