# `revoke` reported success while a site still took the token

**Found by** a model that tested release 0.8.0.

**How it showed.** A site that was cut off from the main log went on acknowledging quotes from a revoked token.

**Cause.** The command returned once the main log had the change.

**Fix.** It now shows every gateway and publisher a session that the change has ended, until each refuses it or turns out not to be running. It fails with the names of the others. Nodes of 0.8.0 answer that too. The first try asked publishers at their nodes' ports, which know no users. Refusing every named token at a cut-off site was rejected: a site exists to take quotes while it is cut off.

**Tests.** `test_revoke_fails_while_a_node_may_not_have_heard` in `tests/operations/test_shared_past.py`.

**Cost.** Two or three calls to each of those nodes: a small cluster took 262 to 364 ms, where 0.8.0 took 187 to 198. With a silent node the command takes up to 6 s, and exits with 1 although the log has the revocation.

**Found again** by a model that tested the fix. A refused connection was taken for a stopped node, but a firewall refuses too. The two cannot be told apart, so the command now names both, and fails while any gateway or publisher is stopped. A repeated `revoke NAME` said "no token". If the audit trail has the revocation, it now logs a further ending and asks the nodes for that. See `test_revoke_names_a_node_whose_port_rejects_it` and `test_revoking_again_asks_the_nodes_again`.
