# Loads from a silent home refused the calls of other homes

A model tester of the library found it by reading. A load outlives its expired call, and counted against `max_open_operations` for every home, so calls to healthy homes failed as `Overloaded`.

Such loads now refuse only a call that needs an array with more than its share of them. Cost: up to twice as many loads can be open.

Test: `the_loads_of_expired_calls_to_a_silent_home_refuse_no_call_to_another`.
