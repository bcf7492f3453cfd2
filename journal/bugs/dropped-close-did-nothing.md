# Dropping the future of `retire` or `close` cancelled the call

A model tester of the clients found that the volume kept serving, although the documents say that every call but `update` is submitted when it is made.

Both were `async fn`, which does nothing before its first poll. They now submit in the call.

Test: `close_and_retire_take_effect_although_their_futures_are_dropped`.
