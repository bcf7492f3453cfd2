# A large joiner never trimmed its heap

Found by reading the code.

1. An enclave with locked memory and a table of at least 256 MiB joins, and starts threads that back the table.
2. glibc gives each thread its own arena, which reserves 64 MiB of the lock limit.
3. `trim_heap` takes the size of all arenas as the length of the main one. Its `munlock` starts below the heap and fails, so the refill's free pages stay resident.

The enclave now limits glibc to one arena before it starts those threads.
`the_threads_that_back_a_large_table_leave_no_arena` is the test.
