# Updates of cold sectors were refused far below `max_open_operations`

A model tester of the clients submitted 400 updates of 64 cold sectors each. Of those, 143 failed with "max_open_operations (16384) is reached".

Open loads, one per sector, were compared with the limit on operations. Now only the loads that the open operations cannot account for count.

Test: `only_the_loads_of_ended_operations_count_toward_max_open_operations`.
