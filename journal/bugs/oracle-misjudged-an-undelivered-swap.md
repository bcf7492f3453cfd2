# The oracle misjudged a swap whose record died with its proposer

The simulator found two failures in a million seeds of `ddefd440`. **Both are errors of the oracle, and the product is unchanged.** In both, a seal swaps one standby in, its record is dropped, and its proposer is killed. The oracle knows that record, and no live member does.

## Seed 27050602507: "an array lost its majority"

Three members of a 6+2 array die. The new record then has four voters and the standby, so the oracle took the array for lost, and the simulated operator gave no order. But the replaced member still votes in the old segment, which has the five voters that a majority seal needs. That seal adopts the record, and the standby becomes the fifth voter.

A regression of the seal that swaps several slots was suspected. The record swaps only one.

**Fix.** `is_lost` counts a listed candidate while the previous record's voters can decide the record again. The seed's faults are the same, and it now recovers every slot.

Test: `a_majority_seal_decides_a_swap_again_whose_record_died_with_its_proposer`.

## Seed 27050913582: a signer's operations do not finish

The replaced member of a 4+2 array was still refilling. The oracle counted the slot as up from the decision on, unless that member had crashed, so the adversary killed two more. That is three slots down with a parity of 2, and the writer rightly reported the loss.

**Fix.** Until the candidate has the record, its slot is up only if the replaced member votes, or has retired after spreading the record.

A replaced member that is itself a promised candidate counts as voting. The first version of the fix missed that, so a second swap took the slot down without a fault (seed 27090085399 on b377cf08).

Tests: `a_refilling_slot_stays_down_until_its_standby_has_the_record_of_the_swap`, `the_swap_of_a_standby_that_lacks_its_own_record_takes_no_slot_down`.
