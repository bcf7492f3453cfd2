# `down` took blank and sealed members as proof of an active volume

Argued by a model tester of the commands' fixes. A blank member reports the first record, and a sealed one may have missed the next, so four of them could hide a retirement.

Only unsealed voters count now, unless so many members are blank that the array is lost. The test is `older_blank_and_sealed_members_prove_nothing`. It was not reproduced on real processes.
