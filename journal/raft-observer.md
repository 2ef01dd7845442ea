# Raft's interfaces to admission and health

**Problem.** `multiraft` imported `admission` and `health`, encoded the health reports, and fed TCP statistics to the monitor. A change of either policy was a change of Raft.

| Option | Result |
|---|---|
| Interfaces in `multiraft`, adapters in `server` | Rejected. The Raft simulation runs the real monitor and controller, and cannot import `server`, so the adapters would be written twice |
| `BeginStage` returns a closure | Rejected. It would allocate for each round, log write and apply |
| **Interfaces in the leaf package `multiraft/observer`, adapters in `node/raftobserver`** | Chosen. The server and the simulation share the adapters. An operation is an integer token, and a probe is opaque bytes |

`observer.Health` has ten methods, four of which serve only elections and leadership transfers. The layering test forbids any dependency of `multiraft` on `internal/node`. The cost of the indirect calls was not measured.
