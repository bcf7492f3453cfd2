# A metrics request without a line end exhausted the host's memory

Found by sending 1,500 MiB of zeros to the metrics port. `tiny_http` buffered the request line without a limit, the host aborted, and its enclaves exited with it.

`hyper` now serves the port, with 16 KiB per request, 16 connections and 10 s per connection. A seventeenth connection closes the oldest, because refusing it would let idle connections keep every scrape out.
A check of the other ports found that one byte per minute held one of a relay's 32 connections forever. A connection without a stream now closes after 5 s.

The tests are `an_unterminated_metrics_request_takes_bounded_memory`, the others in `supervision/listeners.rs`, and `a_connection_without_a_stream_is_closed_although_it_sends_and_an_idle_stream_stays`.
