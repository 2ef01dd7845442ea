package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// workload defines a benchmark. Rates and counts are those at scale 1.
type workload struct {
	name, description          string
	rate                       float64
	recordCount, consumerCount int
	duration                   time.Duration
	trafficShape
	httpShare float64
	// hasGroups runs the fleets as consumer groups instead of fixed partitions.
	hasGroups bool
	// hasSinks adds consumers that apply changes at --sink-rate.
	hasSinks bool
	// isRealSize means that the rate and counts are those of fullShardCount shards, and that the consumers keep
	// digests of their diffs instead of copies.
	isRealSize bool
	// defaultSteps is empty for all of realSizeSteps.
	defaultSteps []string
	usesOneShard bool
	// needsCluster is true if the workload cannot run without controlling the nodes' processes.
	needsCluster bool

	getCluster  func(*Options) ClusterSpec
	execute     func(*run, context.Context) error
	listTargets func(*Result) []Target
}

// trafficShape describes a workload's scheduled requests.
type trafficShape struct {
	mix                                                     dataset.Mix
	keyDistribution                                         string
	writerCount                                             int
	hasPartitionedWriters, hasReads, hasBursts, hasReceipts bool
}

var (
	peakTraffic = trafficShape{
		mix:             dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1, Conditional: 10, Batch: 5},
		keyDistribution: "mixed", writerCount: 64, hasReads: true, hasBursts: true, hasReceipts: true,
	}
	// singleKeyTraffic has no conditions, batches, reads, bursts or receipts.
	singleKeyTraffic   = trafficShape{mix: dataset.Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1}, keyDistribution: "zipf", writerCount: 8}
	partitionedTraffic = trafficShape{mix: singleKeyTraffic.mix, keyDistribution: "zipf", writerCount: 8, hasPartitionedWriters: true}

	workloads = []*workload{
		&peakWorkload, &quietWorkload, &hotShardWorkload, &catchUpWorkload,
		&realSizeWorkload, &offlineHourWorkload, &stormWorkload, &failoverWorkload, &largeClusterWorkload,
	}
)

const (
	defaultDuration = 30 * time.Second
	// A sustained run lasts for sustainedRetentionCount retention periods, so that checkpoints, merges and expiry run.
	sustainedDuration       = 5 * time.Minute
	sustainedRetentionCount = 5
	peakRate                = 300_000
	peakRecordCount         = 20_000_000
	peakConsumerCount       = 3000
)

func getPeakCluster(*Options) ClusterSpec { return ClusterSpec{NodeCount: 5, ShardCount: 512} }

// ListWorkloads returns the workloads' names.
func ListWorkloads() (names []string) {
	for _, definition := range workloads {
		names = append(names, definition.name)
	}
	return names
}

// DescribeWorkloads returns a line of help for each workload.
func DescribeWorkloads() string {
	var text strings.Builder
	for _, definition := range workloads {
		fmt.Fprintf(&text, "  %-14s %s\n", definition.name, definition.description)
	}
	return text.String()
}

func findWorkload(name string) (*workload, error) {
	index := slices.Index(ListWorkloads(), name)
	if index < 0 {
		return nil, newOptionError("workload is %q, expected one of %s", name, strings.Join(ListWorkloads(), ", "))
	}
	return workloads[index], nil
}
