package bench

import "cmp"

const (
	// livePhaseName is real-size's phase with live writes alone.
	livePhaseName       = "live writes"
	retainedBytesDetail = "retained_bytes_per_write_per_replica"
	// slowestLoadingWriteDetail fails the run if it exceeds writeBoundSeconds, the timeout of every other write.
	slowestLoadingWriteDetail = "slowest_loading_write_seconds"
	writeBoundSeconds         = 60
	fileCountDetail           = "max_node_file_count"
	// keyCountFigure ends the details that are summed over the workers.
	keyCountFigure = "key_count"
)

// listRealSizeTargets also adds the figures that need all workers' results to result.Details.
func listRealSizeTargets(result *Result) []Target {
	details := result.Details
	result.CatchUpSeconds = cmp.Or(details["all_shards_seconds"], details["one_shard_seconds"])
	var catchUpWriteP99Ms, capacity float64
	for _, phase := range result.Phases {
		if keyCount := details[formatDetailName(phase.Name, keyCountFigure)]; keyCount > 0 && !phase.HasFault {
			catchUpWriteP99Ms = max(catchUpWriteP99Ms, phase.Write.P99Ms)
			// A smaller difference is within the variation of the live writes' CPU use.
			if cores := phase.ServerCores - result.findPhase(livePhaseName).ServerCores; cores > phase.ServerCores/4 {
				details[formatDetailName(phase.Name, "cpu_us_per_key")] = 1e6 * cores * phase.Seconds / keyCount
			}
		}
		if phase.IsTrial && len(phase.listExceededBounds()) == 0 {
			capacity = max(capacity, phase.WritesPerSecond)
		}
	}
	result.SyncCapacity = capacity
	targets := []Target{
		result.newDetailCeiling("one_shard_seconds", 1.5),
		result.newDetailCeiling("old_values_seconds", 1.5),
		result.newDetailCeiling("cold_seconds", 1.5),
		result.newDetailCeiling("different_roots_seconds", 10),
		result.newDetailCeiling("snapshot_seconds", 2),
		result.newDetailCeiling("display_seconds", 0.02),
		newLatencyCeiling("write p99 during the catch-ups", catchUpWriteP99Ms, 30),
		result.newDetailCeiling(retainedBytesDetail, 150),
		result.newDetailCeiling("restart_roots_seconds", 2),
		result.newDetailCeiling("restart_writes_seconds", 3),
		result.newDetailCeiling("wipe_voters_seconds", 20),
		result.newDetailCeiling("wipe_history_seconds", 60),
	}
	for _, step := range []string{"one-shard", "six-hours", "twenty-three-hours", "snapshot"} {
		targets = append(targets, result.newDetailCeiling(formatDetailName(step, "cpu_us_per_key"), 2.5))
	}
	if result.ShardCount == 1 {
		targets = append(targets, result.newDetailCeiling(fileCountDetail, 400))
	}
	if capacity > 0 {
		targets = append(targets, newFloor("sync capacity", capacity, 1_000_000, "writes/s"))
	}
	if result.ShardCount < fullShardCount {
		return append(targets, result.newDetailCeiling("all_shards_seconds", 8))
	}
	steady := result.findPhase(steadyPhaseName)
	return append(targets,
		result.newDetailCeiling("all_shards_seconds", 15),
		result.newDetailCeiling("fleet_snapshot_seconds", 120),
		result.newDetailCeiling("storm_seconds", 120),
		newLatencyCeiling("storm write p99", result.findPhase("storm").Write.P99Ms, 2*cmp.Or(steady.Write.P99Ms, result.findPhase(livePhaseName).Write.P99Ms)),
		newLatencyCeiling("steady write p99", steady.Write.P99Ms, 100),
		newLatencyCeiling("steady apply p99", steady.ApplyP99Ms, 500),
		newLatencyCeiling("steady slowest doorbell", steady.Doorbell.MaxMs, syncBoundMs),
		result.newDetailCeiling("zone_loss_restart_latest_root_seconds", latestRootBoundSeconds),
	)
}
