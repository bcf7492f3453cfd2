# An update started after its deadline, and committed

A model tester of the clients queued 10,000 updates of one sector under one deadline. Functions that started up to 130 ms after it still committed.

The volume's thread ran a whole lock queue with one reading of the clock, and only the timer checked deadlines. It now reads the clock after each function,
and an operation checks its deadline before it runs its function and before it sends its write. That costs one clock reading per `update_many`.

Test: `an_update_whose_function_ends_after_its_deadline_sends_nothing`.
