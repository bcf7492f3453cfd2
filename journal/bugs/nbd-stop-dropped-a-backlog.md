# A stopping NBD server left a half-closed client's requests unanswered

A model tester of the runbooks sent SIGTERM during an outage. Of 13 requests before an `NBD_CMD_DISC`, 8 got no reply.

The server took a connection for drained once its budget was free, but the writes of a closed socket's backlog have a budget of their own. It now waits for both.

Test: `a_stopping_server_answers_the_whole_backlog_of_a_half_closed_client`.
