# Two commands split the layout, or broke a create

Found by scripts that race two commands.

Each host kept the first layout that it saw for a generation. After two `move` commands from copies of one directory, hosts held different contents, and refused both commands from then on.
Two `create` commands started the same founders, and the one that failed erased every host.

Each generation is now decided by a majority, and `create` claims the hosts first ([layout-agreement.md](../layout-agreement.md)).
The tests are `concurrent_moves_split_layout`, `concurrent_create` and `a_generation_has_one_content`.
