# site-3: a removed standby site cannot fence the old primary site

- **Found by:** an independent tester of the standby site (a model).
- **Symptom:** The link is cut, and `cluster recover --lost-site b` releases the standby-only consumers. Then site `a` is lost, and `b` is recovered. When `a` starts with its old disks, it does not exit, as the manual said. Both sites are `healthy` with one cluster ID. A new client with both sites' endpoints chose `a` in 4 of 4 calls, and a write that `a` acknowledged was absent in `b`.
- **Reproduction:** `old_site_returns_after_removal` in [`experiments/site-runbooks`](../../experiments/site-runbooks). It needs two contradictory recoveries, and a lost site that clients can reach.
- **Cause:** A node [ignores the fence of a node that it has lost](../quorum-recovery.md#the-fence). That is deliberate, but the standby site makes the first of the two recoveries a routine step that loses nothing.
- **Fix:** A fence also lists the lost nodes that were in the primary site. A node exits, with its files unchanged, if a node that it has lost as a standby has since declared a primary node lost, and does not list this disk.
  Neither side sends the other anything, so a node asks three nodes of a removed site: before it serves, and every 2 to 4 s until that site has a member again.
- **Test:** `TestRemovedStandbySiteFencesTheFormerPrimary`, with a restarted and with a running site `a`, whose clocks are a month ahead.

| Option | Verdict |
|---|---|
| Refuse the second recovery | `b` has had no message since the cut, so it cannot tell this case from the plain loss of `a`. It refuses already if a node of `a` answers |
| The later epoch wins | Epochs are wall clock times. And a `recover --lost-site b` on the old disks of `a`, to salvage their last writes, would stop the live cluster |
| Both sides report a problem in `status` | Both would still acknowledge writes |
| **The removal yields to the failover** | Chosen. It needs no clock, and ends as it would have without the removal: a primary site that was declared lost exits |

## What remains

- A recovery on a removed site's old disks declares the live site lost, and stops it once they meet. To undo that, stop the recovered nodes and start the live ones, which have stored nothing.
- While the removed site's addresses drop packets, the start of the whole primary site takes 2 s longer, as it does during a cut.
- If each side has declared primary nodes lost, as within one site, nothing ranks them, and both continue. So do both if `node remove` took the standby nodes out during the cut: no fence names them, so nobody asks them.
  Each case needs a false declaration, and is outside the failure model.
