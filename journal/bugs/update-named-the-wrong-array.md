# An update that failed while its function ran named the wrong array

A model tester found it by reading. The operation had no caller to report to at that moment, so its error was dropped. The later decision got a timeout of the cache array, or of home 0.

The volume now keeps that error for the decision, for at most `max_open_operations` updates.

Test: `an_update_that_fails_while_its_function_runs_names_its_own_array`.
