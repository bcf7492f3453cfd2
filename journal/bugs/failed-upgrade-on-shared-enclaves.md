# A failed upgrade's test timed out on shared enclaves (fixed in the test)

`failed_upgrade_restarts_member_later` pauses an enclave, lets `upgrade` time out, kills another host and resumes the enclave. On 950c7e05, with shared enclaves and a loaded machine, it once waited 120 s in vain for that member to vote and to report its refused leave.

At first the cause was not traced: the logs were gone, and 23 further runs passed. I guessed a race of the setup, or a stall of the successor.

With the logs kept, 1 of 46 runs failed. The setup waited until the *other* array had 13 voters, but in shared enclaves that array has a member in the paused enclave too. Usually its peers still counted it. In the failed run they did not, so the wait lasted until the host had replaced the hung enclave, after 69 s. The upgrade of that slot was then complete, and no leave was pending. The product did what it should.

The wait now omits the paused enclave's members, and the test runs on both layouts.
