# revoke-1: a replaced process accepts a token after `token revoke` has exited with 0

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two of five nodes were cut off together, and empty nodes took their advertised addresses. `token revoke` exited with 0. The old processes still opened a watch for that token 27 s later.
  By the code, that lasts until their 10-minute lease ends. They refused it once they were reconnected. A single replaced process refused it at once, because it reached no other node.
- **Cause:** An empty node at a member's address gets that member's ID, and a revocation counts one confirmation per ID.
- **Options:** A change of the disk ID could start a wait, as a removal does. Every revocation would then fail for 10 minutes after each ordinary disk replacement, so it needs a declaration like `--stopped`.
- **Related:** A reconnected old process does not exit. It and its successor supersede each other's peer streams, and `status` showed the node as unhealthy 40 s later.
- **Workaround:** Stop the old process before replacing it.
- **Test:** `TestRevocationWaitsForTheLeaseOfAReplacedProcess`.
- **Resolution:** a change of the disk ID starts that wait, in a cluster that has ever had a token. The revocation is in force meanwhile, and only its exit code is 7, so no declaration was added. The metadata leader now ends a process with another disk ID than the registered one, if its successor answers at their address: `TestReplacedProcessExitsWhenItReconnects`.
