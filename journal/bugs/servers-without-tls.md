# Servers exchanged gradients without TLS

**Found by** the first independent test of whole jobs. **Cause:** gloo opened ports of its own, with no authentication.

**Fix.** 0.2.0 had replaced gloo with mutual TLS on the main port. [tier-transport.md](../tier-transport.md) has the design and its cost.

**Tests.** `test_no_tensor_crosses_in_plain_text` and `test_only_the_named_server_of_this_cluster_is_met`. In the first case, all three listening ports answer with TLS.
