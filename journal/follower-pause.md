# One follower for all assignments

A group member used to cancel its follower for each assignment, and start another. That seemed to cost one root read per kept shard. It also cost one handler call each, in shard order and ahead
of any change ([fleet-2](bugs/fleet-2-restarts-starve-kept-shards.md), [fleet-8](bugs/fleet-8-takeover-waits-for-kept-shards.md)), and the cancellation hid a handler's error
([fleet-1](bugs/fleet-1-assignment-hides-handler-error.md)).

| Option | Result |
|---|---|
| Start the new follower in another order | Not built. It ends the starvation, but a takeover still waits for the empty batches |
| Pass each kept shard's state to a new follower | Not built. The pages, pushes and queue order would be lost, and a cancellation would still have two meanings |
| Change the shards beside running handlers | Not built. `OnAssign` and `LoadCursors` promise that no handler runs; see [client-7](bugs/client-7-handler-error-stalls-all-shards.md) |
| Pause the follower | Chosen. Writes beside a restarting member took at most 1.5 s instead of over 40 s, and a takeover 2.3 s instead of 4.9 s |

A pause uses the rule of a reload: calls keep starting until the earlier ones have returned. So the separate gate around the handler is gone. The workers then return, the lost shards are removed, and the
cursors are loaded. A kept shard restarts only if it has failed, has a new lease, or its loaded cursor differs, as when another member had it during an expired lease.

A lost shard's doorbells are muted like those of a pushed one, which needed no change in the hub. The feed drops them within 5 s, and may include them again for that long when another shard resumes.

A poll session of the gateway still restarts its kept shards, which frees their pages.
