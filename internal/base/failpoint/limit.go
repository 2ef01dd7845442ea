package failpoint

// SmallLimits lowers thresholds that affect only cost. A short run then passes through many flushes, merges,
// evictions, log truncations and snapshots, which otherwise need gigabytes of writes.
const SmallLimits = "small_limits"

// SelectLimit returns small under SmallLimits, and otherwise standard.
func SelectLimit[T any](standard, small T) T {
	if IsActive(SmallLimits) {
		return small
	}
	return standard
}
