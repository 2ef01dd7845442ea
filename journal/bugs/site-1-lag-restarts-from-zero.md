# site-1: the standby lag understates the loss after a restart

- **Found by:** an independent tester of the standby site (a model).
- **Symptom:** The link had been cut for 22 s, and the metadata leader was restarted. `status` showed `lag 3.6s`, although the manual said that the lag bounds the loss. A restart of the standby nodes turned 54 s into 16 s. With no copy at all it showed `lag 0.0s`.
- **Reproduction:** `lag_after_restart` in [`experiments/site-runbooks`](../../experiments/site-runbooks).
- **Cause:** Both sources of the figure are in memory. A new leader counts a node's silence from the start of its term, and a replica that has never been current counts from the start of its process. Those are lower bounds.
- **Fix:** The status says so: `is_lag_unknown`, and `lag unknown (at least 3.6s)`. The time of the last root would give an upper bound on a standby node, but compares clocks, and a new leader has no such time.
- **Remains:** `rootdiff_standby_lag_seconds` is still the lower bound. It passes the alert's 2 s again within seconds, but stays 0 while the first copy is incomplete.
- **Test:** `TestStandbyLagIsUnknownAfterARestartDuringACut`.
