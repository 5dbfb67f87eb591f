# After a regrouping, a firewalled server took a healthy one's place

**Found by** the independent retest of credentials and links. A newcomer behind a firewall rightly sat out, until `resume --set` began a new generation.

**Cause.** A broken link has two ends, and a new generation has no members to prefer. So the names decided.

**Fix.** On a tie the server that could not be dialled sits out. If neither could, the one that has never been a member does.

**Test.** `test_a_regrouping_gives_no_healthy_servers_place_to_one_that_cannot_be_reached`. One case of `test_few_sit_out_and_no_broken_link_remains` expected the dialler to sit out, and now expects the other end. In the first case the firewalled server now sits out.

**Cost.** None known.
