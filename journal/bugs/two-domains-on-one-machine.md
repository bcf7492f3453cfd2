# Two hosts on one machine counted as two failure domains

**Found by** a model tester.

**How it showed.** `hosts.toml` gave two hosts on one machine different domains, and nothing checked that. The machine could hold 6 members of an array.

**Fix.** Commands compare the hosts' [boot ids](../failure-domains.md#the-identity-of-a-machine). They place nothing while two domains share one, and `status` fails.

**Tests.** `no_member_or_standby_is_placed_while_two_domains_share_a_machine`, `a_deployment_on_one_machine_works_and_is_called_a_test`.
