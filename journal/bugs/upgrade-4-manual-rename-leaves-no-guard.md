# upgrade-4: the manual migration of a data directory leaves no guard

**Symptom.** On a filesystem without an atomic exchange, the node advised deleting `cluster` and renaming `placement` to it. An earlier release that started next took the
directory for a new node's, and the new release then refused it. Following the advice twice would also delete the node's identity.

**Resolution.** The error gives the commands. They create the guard, and a repetition fails before it changes anything. Test: `TestAdviceForAFilesystemWithoutExchangeLeavesTheGuard`.
