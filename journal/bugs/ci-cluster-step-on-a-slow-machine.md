# Five operations tests failed on a machine with steal time

- **Symptom:** One CI run failed the graceful stop, the site runbooks, and the three procedures under load. Its messages were lost, so the causes below
  are those that reproductions showed. Which of the third and fourth failed the procedures is unknown.
- **Method:** The whole package on 6 cores, and single tests while a script sent SIGSTOP to all or some processes for 0.2-0.7 s, about every 1.5 s.

| Cause | Evidence | Fix |
|---|---|---|
| A stop gave accepted HTTP and `Store` writes a fixed 0.5 s | `unexpected EOF` on 6 cores | A drain continues while a write is unanswered, for up to 5 s. The test now sends its body a second late |
| The site test healed the link before the recovery. The proxies then delivered the write that it expects to be lost | 2 of 2 runs that reached the assertion on loaded cores | It heals after the recovery |
| A leadership returned only to a voter without a stall in the last 5 s. If all hosts pause, a restarted or new node never leads | With pauses, a rolling restart took 121 s, against a limit of 38 | The preferred voter also succeeds if all replicas have stalled: 9-11 s, and 7-10 s for the growth (2 runs each) |
| The checker bounds each write by 2 s during its first 20 s, in which the package's other tests started over 100 nodes | 1.93 s beside 18 other clusters on 6 cores, and 0.13 s alone | `TestProceduresUnderLoad` runs apart from them, with the same limits |
| The rolling restart required that a node leads at that instant, although elections rightly take the shards of a paused node | 1 of 1 run with pauses | It waits for that, within the procedure's 38 s |

The same pauses failed `TestPromisesHold` once, with a write of 2.03 s: it was issued at the end of the fault-free phase, and was still in flight when
packet loss began. The first fault now waits for those writes.

A repair's pacer also counted the wait for a peer as work, and slept three times as long: 100-150 ms for each page of 4 KiB on loaded cores. It now
counts at most 1 ms and 100 ns per byte. Its gain was not measured.

## Wrong guesses

- **A regression in cost.** In the growth test, a node of 1f3fee5a took 27-28 s of CPU and 1.4 GB, against 25-27 s and 1.2-1.4 GB (one run each).
- **The preallocated reserve.** The data of all clusters together took about 300 MB. A disk with less than 5% free would fail the moves, but the machine had 27% free.

## Open

- The checker's bounds are in wall time, so a pause of the whole machine for 2 s still fails it.
- A node with a live heap of over 64 MiB populates five times that, which is slow on a virtual machine that returns free pages to its host.
- The `failures` run of `TestPromisesHold` twice exceeded the 2 s of a write on a shared disk. During one (2.2 s), an unrelated process's fsync took 0.5-1.7 s.
  In the other (21 s), all nodes stopped together and reported slow applies. The disk is the probable cause, but it was not measured then.
