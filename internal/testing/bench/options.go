package bench

import (
	"cmp"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// Options configures a run. AddFlags documents each field and sets the defaults. A count or rate
// of 0 means the workload's own, multiplied by Scale.
type Options struct {
	Workload string
	Scale    float64
	Rate     float64
	Duration time.Duration
	WarmUp   time.Duration
	Seed     uint64
	// RunID tells this run's keys from those of earlier runs in the same store.
	RunID uint32

	RecordCount, ConsumerCount, WriterCount int
	NodeCount, ShardCount, ZoneCount        int
	ValueBytes                              int
	Incompressible, BinaryKeys              bool
	DeleteHeavy, PartitionedWriters         bool
	PartitionedFleets, SpreadDisplays       bool
	Sustained                               bool
	SinkRate                                float64
	// KeyDistribution is a key of zipfShares, or empty for the workload's.
	KeyDistribution string
	// HTTPShare is negative for the workload's.
	HTTPShare    float64
	OverloadRate float64
	// OverloadTimeout is the deadline, from its scheduled send, of a request at OverloadRate.
	OverloadTimeout time.Duration
	// HasUniformBacklog ignores KeyDistribution in the unscheduled writes. It has no flag.
	HasUniformBacklog bool
	HistoryMultiple   int
	Faults            []string

	SettleTimeout        time.Duration
	Hours, WritesPerRoot int
	Steps                []string
	PeakRate             float64
	CapacityRates        []float64
	HasOperator          bool

	FindCapacity     bool
	ProfileDirectory string
	// ConvergenceTimeout bounds each wait for consumers or for the cluster.
	ConvergenceTimeout time.Duration
	// TimelineInterval is the length of an Interval, or 0 for the default.
	TimelineInterval time.Duration
	// RunTimeout, if positive, bounds a run, or each trial of a search for the capacity.
	RunTimeout time.Duration

	WorkerIndex, WorkerCount int
	StartTime                time.Time
	// HealTime, if set, is when the operator of an existing cluster heals a fault that follows the steady phase.
	HealTime time.Time

	// ChildArgv starts a process that calls serveWriters or serveWorker. Without it, the whole load is sent from this one.
	ChildArgv []string
	// Progress receives a line per second. It may be nil.
	Progress io.Writer `json:"-"`
}

// zipfShares has, for each key distribution, the fraction of the keys that is drawn by Zipf 0.99.
var zipfShares = map[string]float64{"uniform": 0, "mixed": 0.5, "zipf": 1}

// AddFlags binds the options to flags.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&o.Scale, "scale", 1, "multiplies the workload's rates, keys and consumers")
	flags.Float64Var(&o.Rate, "rate", 0, "writes per second (default: the workload's, scaled)")
	flags.DurationVar(&o.Duration, "duration", 0, "length of the measured phase (default 30s; peak and storm 60s), or of the missed history in catch-up (20s)")
	flags.DurationVar(&o.WarmUp, "warm-up", 3*time.Second, "unmeasured load before the first measured phase")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the keys, values and schedule")
	flags.IntVar(&o.RecordCount, "records", 0, "initial number of records (default: the workload's, scaled)")
	flags.IntVar(&o.ConsumerCount, "consumers", 0, "number of consumers (default: the workload's, scaled)")
	flags.IntVar(&o.WriterCount, "writers", 0, "number of writers of each worker, each with its own client (default: the workload's)")
	flags.IntVar(&o.NodeCount, "nodes", 0, "number of nodes to start (default: the workload's)")
	flags.IntVar(&o.ZoneCount, "zones", 0, "divide the nodes and the consumers among this many zones; each consumer reads from its own")
	flags.IntVar(&o.ShardCount, "shards", 0, "number of shards to create (default: the workload's)")
	flags.IntVar(&o.ValueBytes, "value-size", 0, "size of every value in bytes (default: 150 to 400, mean 250)")
	flags.BoolVar(&o.Incompressible, "incompressible", false, "write random bytes instead of JSON")
	flags.StringVar(&o.KeyDistribution, "keys", "", "choice of keys: uniform, zipf, or mixed, which is half of each (default: the workload's)")
	flags.BoolFunc("uniform-keys", "the same as --keys uniform", func(string) error { return flags.Set("keys", "uniform") })
	flags.BoolVar(&o.BinaryKeys, "binary-keys", false, "use random binary keys")
	flags.BoolVar(&o.DeleteHeavy, "delete-heavy", false, "make 40% of the writes deletes and 40% inserts")
	flags.BoolVar(&o.PartitionedWriters, "partitioned-writers", false, "let the writers divide the shards, which makes batches larger")
	flags.BoolVar(&o.PartitionedFleets, "partitioned-fleets", false, "peak and failover: give the fleets' members fixed shards instead of a consumer group")
	flags.BoolVar(&o.SpreadDisplays, "spread-displays", false, "give each display a prefix that lies on every shard, instead of a tag on one")
	flags.BoolVar(&o.Sustained, "sustained", false, "peak: run for 5 minutes, with a retention of a fifth of --duration, so that merges and expiry run")
	flags.Float64Var(&o.SinkRate, "sink-rate", 10_000, "peak: changes per second that each sink consumer applies; 0 leaves them out")
	flags.Float64Var(&o.HTTPShare, "http-displays", -1, "fraction of the displays that follow over HTTP; -1 is 0.1 in storm and otherwise 0")
	flags.Float64Var(&o.OverloadRate, "overload-rate", 0, "peak: offer this many writes per second, such as twice the capacity, between two periods at --rate")
	flags.DurationVar(&o.OverloadTimeout, "overload-timeout", 900*time.Millisecond, "peak: timeout of the requests at --overload-rate")
	flags.IntVar(&o.HistoryMultiple, "history-multiple", 10, "catch-up: repeat with this many times the writes; 0 skips it")
	flags.StringSliceVar(&o.Faults, "faults", faultNames, "failover: the faults to inject")
	flags.IntVar(&o.Hours, "hours", 1, "real-size: hours of writes that age the shards; beyond 24, history expires")
	flags.IntVar(&o.WritesPerRoot, "writes-per-root", realWritesPerRoot, "real-size: writes between two roots of a shard in the last hour; 0 is faster, and leaves few roots")
	flags.DurationVar(&o.SettleTimeout, "settle-timeout", time.Minute, "real-size: longest wait for the nodes' merges, after the load and after each quarter of the last hour")
	flags.StringSliceVar(&o.Steps, "steps", nil, "real-size: any of "+strings.Join(listRealSizeSteps(), ", ")+", in the order given (default: all that are possible)")
	flags.Float64Var(&o.PeakRate, "peak-rate", 0, "real-size: writes per second in the steps steady, node-loss, zone-loss and restart (default: --rate)")
	flags.Float64SliceVar(&o.CapacityRates, "capacity-rates", nil, "real-size: rates that the step capacity offers in turn")
	flags.BoolVar(&o.HasOperator, "operator", false, "real-size with --endpoints: announce evictions and faults, which you carry out; see docs/benchmarks.md")
	flags.Uint32Var(&o.RunID, "run-id", o.RunID, "number in the run's keys, which all workers must share (default: from the time)")
	flags.BoolVar(&o.FindCapacity, "find-capacity", false, "peak: search for the highest rate that passes, starting at --rate")
	flags.StringVar(&o.ProfileDirectory, "profile-dir", "", "save CPU profiles of the nodes and the load generator here")
	flags.DurationVar(&o.ConvergenceTimeout, "convergence-timeout", 5*time.Minute, "longest wait for consumers to catch up or the cluster to recover")
	flags.DurationVar(&o.TimelineInterval, "timeline-interval", 0, "time between two rows of a phase's timeline (default: a fifteenth of --duration, and at least 2s)")
	flags.DurationVar(&o.RunTimeout, "run-timeout", 0, "fail a run after this long, and report its figures so far (default: none)")
	flags.IntVar(&o.WorkerIndex, "worker-index", 0, "which of the --worker-count load processes this is, from 0")
	flags.IntVar(&o.WorkerCount, "worker-count", 1, "number of processes that share the load; without --endpoints, peak starts them itself")
	flags.TimeVar(&o.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "when all workers start the load, in RFC 3339; leave time to write the records")
	flags.TimeVar(&o.HealTime, "heal-time", time.Time{}, []string{time.RFC3339}, "large-cluster with --endpoints: when you heal a fault that you inject after the steady phase")
}

func newOptionError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

func (o *Options) validate() error {
	for _, bound := range []struct {
		flag            string
		value, min, max float64
	}{
		{"scale", o.Scale, 1e-6, 20},
		{"rate", o.Rate, 0, 1e8},
		{"duration in seconds", o.Duration.Seconds(), 0, 1e6},
		{"warm-up in seconds", o.WarmUp.Seconds(), 0, 1e6},
		{"convergence-timeout in seconds", o.ConvergenceTimeout.Seconds(), 0.1, 1e6},
		{"run-timeout in seconds", o.RunTimeout.Seconds(), 0, 1e6},
		{"timeline-interval in seconds", cmp.Or(o.TimelineInterval, time.Second).Seconds(), 0.1, 1e6},
		{"records", float64(o.RecordCount), 0, maxKeyNumber / 2},
		{"consumers", float64(o.ConsumerCount), 0, dataset.MaxDepotCount},
		{"writers", float64(o.WriterCount), 0, 4096},
		{"http-displays", o.HTTPShare, -1, 1},
		{"hours", float64(o.Hours), 0, 100},
		{"writes-per-root", float64(o.WritesPerRoot), 0, 1e8},
		{"sink-rate", o.SinkRate, 0, 1e8},
		{"peak-rate", o.PeakRate, 0, 1e8},
		{"overload-rate", o.OverloadRate, 0, 1e8},
		{"overload-timeout in seconds", o.OverloadTimeout.Seconds(), 0, 3600},
		{"nodes", float64(o.NodeCount), 0, 2000},
		{"zones", float64(o.ZoneCount), 0, 2000},
		{"shards", float64(o.ShardCount), 0, wire.MaxShardCount},
		{"history-multiple", float64(o.HistoryMultiple), 0, 1000},
		{"worker-count", float64(o.WorkerCount), 1, 1000},
		{"worker-index", float64(o.WorkerIndex), 0, float64(o.WorkerCount - 1)},
	} {
		if !(bound.value >= bound.min && bound.value <= bound.max) {
			return newOptionError("--%s is %g, expected %g to %g", bound.flag, bound.value, bound.min, bound.max)
		}
	}
	if o.ValueBytes != 0 && (o.ValueBytes < dataset.MinValueBytes || o.ValueBytes > wire.MaxValueBytes) {
		return newOptionError("--value-size is %d, expected %d to %d", o.ValueBytes, dataset.MinValueBytes, wire.MaxValueBytes)
	}
	if _, found := zipfShares[o.KeyDistribution]; !found && o.KeyDistribution != "" {
		return newOptionError("--keys is %q, expected uniform, zipf or mixed", o.KeyDistribution)
	}
	if o.OverloadRate > 0 && (o.Workload != "peak" || o.FindCapacity) {
		return newOptionError("--overload-rate applies to peak without --find-capacity")
	}
	if o.Sustained && o.Workload != "peak" {
		return newOptionError("--sustained applies to peak, not to %s", o.Workload)
	}
	if spreadWorkloads := []string{"peak", "storm", "failover", "large-cluster"}; o.SpreadDisplays && !slices.Contains(spreadWorkloads, o.Workload) {
		return newOptionError("--spread-displays applies to %v, not to %s", spreadWorkloads, o.Workload)
	}
	for index, step := range o.Steps {
		if slices.Contains(o.Steps[:index], step) {
			return newOptionError("--steps has %q twice", step)
		}
		if !slices.Contains(listRealSizeSteps(), step) {
			return newOptionError("--steps has %q, expected any of %v", step, listRealSizeSteps())
		}
	}
	if slices.ContainsFunc(o.CapacityRates, func(rate float64) bool { return !(rate > 0 && rate <= 1e8) }) {
		return newOptionError("--capacity-rates is %v, expected rates above 0 and up to 1e+08", o.CapacityRates)
	}
	for _, fault := range o.Faults {
		if !slices.Contains(faultNames, fault) {
			return newOptionError("--faults has %q, expected any of %v", fault, faultNames)
		}
	}
	if !o.HealTime.IsZero() && (o.Workload != "large-cluster" || o.StartTime.IsZero() || !o.HealTime.After(o.StartTime)) {
		return newOptionError("--heal-time needs the workload large-cluster and an earlier --start-time")
	}
	if o.WorkerCount > 1 && (o.FindCapacity || !slices.Contains([]string{"peak", "large-cluster", "real-size"}, o.Workload)) {
		return newOptionError("--worker-count %d needs the workload peak, large-cluster or real-size, without --find-capacity", o.WorkerCount)
	}
	if o.FindCapacity && o.Workload != "peak" {
		return newOptionError("--find-capacity applies to peak, not to %s", o.Workload)
	}
	return nil
}

// scaleCount returns count multiplied by factor, and at least 1.
func scaleCount(count int, factor float64) int { return max(int(math.Round(float64(count)*factor)), 1) }
