# A member that another command had moved failed the network test

`concurrent_moves_split_layout` failed once in a full test run. The second `move` told the operator to open a firewall, instead of reporting the conflict.

The network test lists the voters, and then has the target hosts connect to them. The first `move` replaced one of them in between, so its port refused.

After a failure the command now lists the voters again, and repeats the test without those whose hosts report them gone. A silent host excuses nothing. It costs one more status request before a refusal.

`a_refused_probe_fails_the_check_unless_its_member_has_exited` holds the rule, and the test that showed the bug is unchanged.
