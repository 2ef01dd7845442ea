package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

const (
	// syncBoundMs bounds apply p99 and doorbell p99.9 in a run that passes.
	syncBoundMs = 1000
	// latestRootBoundSeconds bounds the time from healing until every subscriber has the latest roots.
	latestRootBoundSeconds = 2
	// maxGeneratorLagMs bounds the p99 of the generator's lag behind its schedule outside faults.
	maxGeneratorLagMs = 250
)

// Setup describes a run. It is the same for all of its workers.
type Setup struct {
	Workload       string  `json:"workload"`
	Store          string  `json:"store"`
	Scale          float64 `json:"scale"`
	Seed           uint64  `json:"seed"`
	RunID          uint32  `json:"run_id"`
	OfferedRate    float64 `json:"offered_writes_per_second"`
	RecordCount    int     `json:"record_count"`
	Incompressible bool    `json:"incompressible"`
	NodeCount      int     `json:"node_count"`
	ShardCount     int     `json:"shard_count"`
	CacheBytes     int64   `json:"node_cache_bytes"`
	WorkerCount    int     `json:"worker_count"`
	Sustained      bool    `json:"sustained"`
	SpreadDisplays bool    `json:"spread_displays"`
	TLS            bool    `json:"tls"`
}

// Totals covers a whole run.
type Totals struct {
	ConsumerCount int `json:"consumer_count"`
	// VerifiedCopyCount counts the pairs of a consumer and a shard whose copy was found exact.
	VerifiedCopyCount int `json:"verified_copy_count"`
	// VerifiedDiffCount counts real-size's diffs and snapshots that were found exact.
	VerifiedDiffCount int    `json:"verified_diff_count,omitempty"`
	DoorbellCount     uint64 `json:"doorbell_count"`
	ViolationCount    uint64 `json:"violation_count"`
	// Violations describes the first wrong answers.
	Violations       []string `json:"violations"`
	FailedWriteCount uint64   `json:"failed_write_count"`
	// DisconnectCount counts streams of healthy consumers that a node ended, outside faults.
	DisconnectCount uint64 `json:"consumer_disconnect_count"`
	// ResubscribeCount counts streams that a healthy consumer's client replaced, to change relay or add shards.
	ResubscribeCount uint64 `json:"consumer_resubscribe_count"`
	// PeakRSSBytes is the largest resident memory of any node, sampled every second.
	PeakRSSBytes int64 `json:"max_node_rss_bytes"`
	// Failures gives every reason why the run has not passed.
	Failures []string `json:"failures"`
	// StepFailures are also among the Failures of a Result.
	StepFailures []StepFailure `json:"step_failures,omitempty"`
	// Details holds the figures that are specific to the workload.
	Details map[string]float64 `json:"details"`
}

// Measurement is the raw outcome of a run, or of some of its workers.
type Measurement struct {
	Setup
	Totals
	Phases        []*phaseMeasurement `json:"phases"`
	WorkerIndexes []int               `json:"worker_indexes"`
	// WriterDigests are the expected states of keys that other workers' consumers follow, and
	// ForeignCopies this worker's consumers' copies of other workers' keys.
	WriterDigests []CopyDigest `json:"writer_digests"`
	ForeignCopies []CopyDigest `json:"foreign_copies"`
}

// PhaseResult holds the figures of one phase.
type PhaseResult struct {
	phaseSpec
	Seconds         float64           `json:"seconds"`
	WritesPerSecond float64           `json:"writes_per_second"`
	Write           histogram.Summary `json:"write"`
	Read            histogram.Summary `json:"read"`
	// Refusal has the writes of an overload that failed, of which UnknownCount may have been applied.
	Refusal      histogram.Summary            `json:"refusal"`
	UnknownCount uint64                       `json:"outcome_unknown_count"`
	Doorbell     histogram.Summary            `json:"doorbell"`
	ApplyByClass map[string]histogram.Summary `json:"apply_by_class"`
	// ApplyP99Ms is the highest p99 of any consumer class or shard.
	ApplyP99Ms           float64           `json:"apply_p99_ms"`
	WorstShard           int               `json:"worst_shard"`
	WorstShardApplyP99Ms float64           `json:"worst_shard_apply_p99_ms"`
	LongestWriteGapMs    float64           `json:"longest_write_gap_ms"`
	GeneratorLag         histogram.Summary `json:"generator_lag"`
	UnsentCount          uint64            `json:"unsent_write_count"`
	ServerCores          float64           `json:"server_cores"`
	GeneratorCores       float64           `json:"generator_cores"`
	Timeline             []Interval        `json:"timeline"`
}

// Target compares a figure with the project's goal for it, which is set for scale 1 on 32 cores.
type Target struct {
	Name string `json:"name"`
	// Comparison is "<=" or ">=".
	Comparison string  `json:"comparison"`
	Limit      float64 `json:"limit"`
	Actual     float64 `json:"actual"`
	Unit       string  `json:"unit,omitempty"`
	Met        bool    `json:"met"`
	// isUnmeasured keeps the target out of the result, where its Actual of 0 would count as met.
	isUnmeasured bool
}

// Result is the report of a run. The rates and latencies at its top level are the main phase's.
type Result struct {
	// Passed is true if every answer was right, no write failed, no healthy consumer was
	// disconnected, and the promised time bounds held. Targets do not affect it.
	Passed bool `json:"passed"`
	// Completed is false if the run broke off or a write failed, so that its figures prove nothing.
	Completed bool `json:"completed"`
	Setup
	WritesPerSecond        float64 `json:"writes_per_second"`
	WriteP50Ms             float64 `json:"write_p50_ms"`
	WriteP99Ms             float64 `json:"write_p99_ms"`
	WriteMaxMs             float64 `json:"write_max_ms"`
	DoorbellP50Ms          float64 `json:"doorbell_p50_ms"`
	DoorbellP99Ms          float64 `json:"doorbell_p99_ms"`
	DoorbellP999Ms         float64 `json:"doorbell_p999_ms"`
	DoorbellMaxMs          float64 `json:"doorbell_max_ms"`
	ApplyP50Ms             float64 `json:"apply_p50_ms"`
	ApplyP99Ms             float64 `json:"apply_p99_ms"`
	ApplyMaxMs             float64 `json:"apply_max_ms"`
	ServerCPUUsPerWrite    float64 `json:"server_cpu_us_per_write"`
	GeneratorCPUUsPerWrite float64 `json:"generator_cpu_us_per_write"`
	GeneratorLagP99Ms      float64 `json:"generator_lag_p99_ms"`
	CatchUpSeconds         float64 `json:"catch_up_seconds,omitempty"`
	Totals
	Targets []Target      `json:"targets"`
	Phases  []PhaseResult `json:"phases"`
	// SyncCapacity and Trials are set by a search for the capacity.
	SyncCapacity float64 `json:"sync_capacity,omitempty"`
	Trials       []Trial `json:"trials,omitempty"`
	// WorkerMeasurement is the input of Merge. It is set if this is the result of one of several workers.
	WorkerMeasurement *Measurement `json:"worker_measurement,omitempty"`
}

func newCeiling(name string, actual, limit float64, unit string, isMeasured bool) Target {
	return Target{name, "<=", limit, actual, unit, actual <= limit, !isMeasured}
}

func newFloor(name string, actual, limit float64, unit string) Target {
	return Target{name, ">=", limit, actual, unit, actual >= limit, false}
}

// newLatencyCeiling takes an actualMs of 0 to mean that there was no sample.
func newLatencyCeiling(name string, actualMs, limitMs float64) Target {
	return newCeiling(name, actualMs, limitMs, "ms", actualMs > 0)
}

func newMemoryTarget(result *Result) Target {
	excessMiB := max(result.PeakRSSBytes-result.CacheBytes, 0) >> 20
	return newCeiling("node RSS beyond the cache budget", float64(excessMiB), 3<<10, "MiB", result.PeakRSSBytes > 0)
}

func (r *Result) newDetailCeiling(name string, limit float64) Target {
	actual, isMeasured := r.Details[name]
	return newCeiling(name, actual, limit, "", isMeasured)
}

// findPhase returns the zero value if the run has no phase with name.
func (r *Result) findPhase(name string) PhaseResult {
	if index := slices.IndexFunc(r.Phases, func(phase PhaseResult) bool { return phase.Name == name }); index >= 0 {
		return r.Phases[index]
	}
	return PhaseResult{}
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func summarizePhase(m *phaseMeasurement) PhaseResult {
	phase := PhaseResult{
		phaseSpec: m.phaseSpec, Seconds: m.Seconds, WritesPerSecond: divideOrZero(float64(m.Write.Count), m.Seconds),
		Write: m.Write.Summarize(), Doorbell: m.ByClass[classDoorbell].Summarize(), ApplyByClass: map[string]histogram.Summary{},
		Read: m.Read.Summarize(), Refusal: m.Refusal.Summarize(), UnknownCount: m.UnknownCount, Timeline: m.Intervals,
		ApplyP99Ms: m.WorstShardP99Ms, WorstShard: m.WorstShard, WorstShardApplyP99Ms: m.WorstShardP99Ms,
		LongestWriteGapMs: float64(m.LongestGapUs) / 1000, GeneratorLag: m.GeneratorLag.Summarize(), UnsentCount: m.UnsentCount,
		ServerCores: divideOrZero(m.ServerCPUSeconds, m.Seconds), GeneratorCores: divideOrZero(m.GeneratorCPUSeconds, m.Seconds),
	}
	phase.Doorbell.MaxMs = max(phase.Doorbell.MaxMs, float64(m.SlowestDoorbellUs)/1000)
	for class := classDoorbell + 1; class < classCount; class++ {
		if summary := m.ByClass[class].Summarize(); summary.Count > 0 {
			phase.ApplyByClass[classNames[class]], phase.ApplyP99Ms = summary, max(phase.ApplyP99Ms, summary.P99Ms)
		}
	}
	return phase
}

func (r *Result) setMainFigures(phase *PhaseResult) {
	r.WritesPerSecond, r.GeneratorLagP99Ms = phase.WritesPerSecond, phase.GeneratorLag.P99Ms
	r.WriteP50Ms, r.WriteP99Ms, r.WriteMaxMs = phase.Write.P50Ms, phase.Write.P99Ms, phase.Write.MaxMs
	r.DoorbellP50Ms, r.DoorbellP99Ms, r.DoorbellP999Ms, r.DoorbellMaxMs = phase.Doorbell.P50Ms, phase.Doorbell.P99Ms, phase.Doorbell.P999Ms, phase.Doorbell.MaxMs
	r.ApplyP99Ms = phase.ApplyP99Ms
	for _, class := range phase.ApplyByClass {
		r.ApplyP50Ms, r.ApplyMaxMs = max(r.ApplyP50Ms, class.P50Ms), max(r.ApplyMaxMs, class.MaxMs)
	}
	r.ServerCPUUsPerWrite = divideOrZero(1e6*phase.ServerCores, phase.WritesPerSecond)
	r.GeneratorCPUUsPerWrite = divideOrZero(1e6*phase.GeneratorCores, phase.WritesPerSecond)
}

func (r *Result) addFailureIf(condition bool, format string, arguments ...any) {
	if condition {
		r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
	}
}

// listExceededBounds describes the conditions of a passing run that the phase has not met.
func (p *PhaseResult) listExceededBounds() (failures []string) {
	if p.OverloadRate == 0 && (p.UnsentCount > 0 || !p.HasFault && p.GeneratorLag.P99Ms > maxGeneratorLagMs) {
		failures = append(failures, fmt.Sprintf("%s: the load generator was saturated, or blocked by a full client buffer: lag p99 %.0f ms, limit %d ms, about %d writes unsent",
			p.Name, p.GeneratorLag.P99Ms, maxGeneratorLagMs, p.UnsentCount))
	}
	if p.HasFault || p.OverloadRate > 0 {
		return failures
	}
	if p.ApplyP99Ms >= syncBoundMs {
		failures = append(failures, fmt.Sprintf("%s: apply p99 is %.0f ms, expected under %d", p.Name, p.ApplyP99Ms, syncBoundMs))
	}
	if p.Doorbell.P999Ms >= syncBoundMs {
		failures = append(failures, fmt.Sprintf("%s: doorbell p99.9 is %.0f ms, expected under %d", p.Name, p.Doorbell.P999Ms, syncBoundMs))
	}
	return failures
}

// isLatestRootDetail reports whether the detail with name is a time from healing until the latest roots.
func isLatestRootDetail(name string) bool {
	return name == "restart_roots_seconds" || name == "first_doorbells_seconds" || strings.HasSuffix(name, "_latest_root_seconds")
}

// isOfFailedStep reports whether targetName begins with the name of a step that has failed.
func (r *Result) isOfFailedStep(targetName string) bool {
	return slices.ContainsFunc(r.StepFailures, func(failure StepFailure) bool {
		return strings.HasPrefix(targetName, formatDetailName(failure.Step, "")) || strings.HasPrefix(targetName, failure.Step+" ")
	})
}

func summarizeMeasurement(m *Measurement) (*Result, error) {
	definition, err := findWorkload(m.Workload)
	if err != nil {
		return nil, err
	}
	r := &Result{Setup: m.Setup, Totals: m.Totals, CatchUpSeconds: m.Details[catchUpDetail]}
	r.Failures = append([]string{}, m.Failures...)
	r.Completed = len(r.Failures) == 0
	for _, failure := range r.StepFailures {
		r.Failures = append(r.Failures, fmt.Sprintf("%s, worker %d: %s", failure.Step, failure.WorkerIndex, failure.Reason))
	}
	r.addFailureIf(r.Details[slowestLoadingWriteDetail] > writeBoundSeconds, "%s is %.0f, expected at most %d", slowestLoadingWriteDetail, r.Details[slowestLoadingWriteDetail], writeBoundSeconds)
	r.addFailureIf(r.ViolationCount > 0, "%d answers were wrong", r.ViolationCount)
	r.addFailureIf(r.DisconnectCount > 0, "healthy consumers were disconnected %d times", r.DisconnectCount)
	for _, measured := range m.Phases {
		phase := summarizePhase(measured)
		r.Phases = append(r.Phases, phase)
		if phase.IsMain {
			r.setMainFigures(&phase)
		}
		if !phase.IsTrial {
			r.Failures = append(r.Failures, phase.listExceededBounds()...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Details)) {
		r.addFailureIf(isLatestRootDetail(name) && r.Details[name] > latestRootBoundSeconds,
			"%s is %.2f, expected at most %d", name, r.Details[name], latestRootBoundSeconds)
	}
	r.Passed = len(r.Failures) == 0
	r.Targets = slices.DeleteFunc(definition.listTargets(r), func(target Target) bool { return target.isUnmeasured })
	for index := range r.Targets {
		r.Targets[index].Met = r.Targets[index].Met && r.Completed && !r.isOfFailedStep(r.Targets[index].Name)
	}
	if len(m.WorkerIndexes) < m.WorkerCount {
		r.WorkerMeasurement = m
	}
	return r, nil
}
