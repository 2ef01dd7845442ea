package bench

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"sort"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const (
	// fullShardCount is the number of shards in production.
	fullShardCount = 512
	retentionHours = 24
	// settledCoresPerNode is the CPU use below which the nodes are taken to have no background work left.
	settledCoresPerNode = 0.25
	// rootCount is the number of different roots that consumers return from.
	rootCount = 20
	// realWritesPerRoot gives an hour 60,000 roots. A shard in production publishes one at least every 60 ms.
	realWritesPerRoot = dataset.ShardHourWriteCount / 60_000
	// closeRootHours separates the roots of the step different-roots, which are all nearly an hour old.
	closeRootHours = 0.002
	maxLivePhase   = 10 * time.Second
)

var realSizeWorkload = workload{
	name: "real-size", description: "shards of 3.9 million records, aged by --hours: catch-ups, snapshots and faults",
	rate: peakRate, recordCount: fullShardCount * dataset.ShardRecordCount, consumerCount: peakConsumerCount, duration: defaultDuration,
	trafficShape: peakTraffic, isRealSize: true,
	getCluster:  func(*Options) ClusterSpec { return ClusterSpec{NodeCount: 3, ShardCount: 4} },
	execute:     (*run).runRealSize,
	listTargets: listRealSizeTargets,
}

var offlineHourWorkload = func() workload {
	definition := realSizeWorkload
	definition.name, definition.description = "offline-hour", "real-size's catch-ups on one shard, with nodes of 512 MiB"
	definition.defaultSteps = []string{"one-shard", "cold", "restart"}
	definition.getCluster = func(*Options) ClusterSpec { return ClusterSpec{NodeCount: 3, ShardCount: 1, MaxRSSBytes: 512 << 20} }
	return definition
}()

// shardRoots has a root of each of a worker's shards.
type shardRoots map[uint32]client.ShardRoot

// recordedRoots were current after writeCount writes of this worker.
type recordedRoots struct {
	roots      shardRoots
	writeCount uint64
}

// realSizeRun is a run of real-size.
type realSizeRun struct {
	*run
	reader RootReader
	// rootsByAge has the roots from a number of whole hours before the end of the aging, for up to retentionHours.
	rootsByAge map[int]shardRoots
	// closeRoots are rootCount roots from nearly an hour before the end.
	closeRoots []shardRoots
	// rootHistory divides that hour evenly, and continues with the start of each step.
	rootHistory []recordedRoots
	// hourWriteCount is the number of this worker's writes in that hour.
	hourWriteCount uint64
	// nextShardIndex rotates the steps on one shard over the shards, so that none warms another's caches.
	nextShardIndex int
	// peakConsumers is nil until a step needs them.
	peakConsumers []*consumer
	isAtPeak      bool
	endStalls     func()
}

func (s *realSizeRun) listRoots(ctx context.Context) (shardRoots, error) {
	list, err := s.reader.ListShards(ctx, s.ownedShards...)
	roots := shardRoots{}
	for _, root := range list {
		roots[root.Shard] = root
	}
	return roots, err
}

func (s *realSizeRun) countAcknowledgedWrites() uint64 {
	s.recorder.collect()
	return s.recorder.acknowledgedCount.Load()
}

// recordRoots extends rootHistory.
func (s *realSizeRun) recordRoots(ctx context.Context) error {
	roots, err := s.listRoots(ctx)
	if err == nil {
		s.rootHistory = append(s.rootHistory, recordedRoots{roots, s.countAcknowledgedWrites()})
	}
	return err
}

// findRootsBefore returns the newest roots of history after at most writeCount writes, or else its oldest.
func findRootsBefore(history []recordedRoots, writeCount uint64) shardRoots {
	index := sort.Search(len(history), func(index int) bool { return history[index].writeCount > writeCount })
	return history[max(index-1, 0)].roots
}

func (s *realSizeRun) countHourWrites() float64 {
	return float64(s.options.RecordCount) * dataset.ShardHourWriteCount / dataset.ShardRecordCount
}

// loadAndAge writes the records and the hours, and leaves the live load running.
func (s *realSizeRun) loadAndAge(ctx context.Context) error {
	if err := s.writeRecords(); err != nil {
		return err
	}
	if err := s.waitUntilSettled(ctx); err != nil {
		return err
	}
	loadedBytes := s.readRetainedBytes(ctx)
	if err := s.ageShards(ctx); err != nil {
		return err
	}
	if err := s.waitUntilSettled(ctx); err != nil {
		return err
	}
	if err := s.warmUp(ctx); err != nil {
		return err
	}
	if err := s.runTimedPhase(ctx, phaseSpec{Name: livePhaseName, IsMain: true}, min(s.options.Duration/6, maxLivePhase)); err != nil {
		return err
	}
	if agedBytes := s.readRetainedBytes(ctx); loadedBytes > 0 && agedBytes > 0 {
		details, replicaCount := s.measurement.Details, float64(s.info.ReplicaCount)
		details["loaded_bytes_per_record_per_replica"] = loadedBytes / float64(s.options.RecordCount) / replicaCount
		details["retained_mb_per_replica"] = agedBytes / 1e6 / float64(s.info.ShardCount) / replicaCount
		if s.options.Hours > 0 {
			details[retainedBytesDetail] = (agedBytes - loadedBytes) / (s.countHourWrites() * float64(min(s.options.Hours, retentionHours))) / replicaCount
		}
	}
	s.recordFileCount()
	return nil
}

// waitUntilSettled lets the nodes finish the merges and compactions that an hour written in seconds has left
// behind, as they would have within a real hour. It waits for at most --settle-timeout.
func (s *realSizeRun) waitUntilSettled(ctx context.Context) error {
	if err := s.waitForWorkers(ctx); err != nil {
		return err
	}
	s.setStage("settling")
	start, interval := time.Now(), min(time.Second, s.options.Duration/6)
	for before := s.readUsage(ctx); before.CPUTime > 0 && time.Since(start) < s.options.SettleTimeout && wait.Sleep(ctx, interval); {
		after := s.readUsage(ctx)
		if subtractCPUTime(after, before).Seconds() < settledCoresPerNode*float64(s.info.NodeCount)*interval.Seconds() {
			break
		}
		before = after
	}
	s.measurement.Details["settling_seconds"] += time.Since(start).Seconds()
	return s.waitForWorkers(ctx)
}

// readRetainedBytes returns 0 if they are unknown, as they are to every worker but the first.
func (s *realSizeRun) readRetainedBytes(ctx context.Context) float64 {
	if s.options.WorkerIndex != 0 {
		return 0
	}
	counters, err := s.store.ReadCounters(ctx)
	if err != nil {
		return 0
	}
	return counters[RetainedBytesCounter]
}

// ageShards writes the hours as fast as the store takes them. On the run's own cluster it sets the retention
// period to the time that the last retentionHours took. It restores the period for the last hour, whose waits for
// merges take as long as many others, and would expire the roots of the steps.
func (s *realSizeRun) ageShards(ctx context.Context) error {
	administrator, canExpire := s.store.(Administrator)
	canExpire = canExpire && s.store.GetCluster() != nil && s.options.Hours > retentionHours
	start := time.Now()
	var hourStarts []time.Time
	for hour := range s.options.Hours {
		hourStarts = append(hourStarts, time.Now())
		if canExpire && hour >= retentionHours {
			retention := time.Since(hourStarts[hour-retentionHours])
			if hour == s.options.Hours-1 {
				retention = s.info.Retention
			}
			if err := administrator.SetRetention(ctx, retention); err != nil {
				return err
			}
		}
		usage := s.readUsage(ctx)
		if err := s.writeHour(ctx, s.options.Hours-hour); err != nil {
			return err
		}
		if err := s.waitForWorkers(ctx); err != nil {
			return err
		}
		if cpuTime := subtractCPUTime(s.readUsage(ctx), usage); cpuTime > 0 && (hour == 0 || hour >= retentionHours-1 || hour == s.options.Hours-1) {
			name := fmt.Sprintf("aging_hour_%02d_cpu_us_per_write_per_replica", hour+1)
			s.measurement.Details[name] = 1e6 * cpuTime.Seconds() / s.countHourWrites() / float64(s.info.ReplicaCount)
		}
	}
	s.recordSeconds("aging_seconds", start)
	return nil
}

// writeHour writes the hour that begins ageHours before the end of the aging, and keeps its roots.
func (s *realSizeRun) writeHour(ctx context.Context, ageHours int) (err error) {
	s.rootsByAge[ageHours], err = s.listRoots(ctx)
	if err != nil {
		return err
	}
	writtenHours := 0.0
	advanceTo := func(hours float64) error {
		writeCount := int((hours - writtenHours) * s.countHourWrites())
		writtenHours = hours
		if ageHours > 1 || s.options.WritesPerRoot == 0 {
			return s.writeBacklog(writeCount)
		}
		return s.writeRoots(ctx, writeCount)
	}
	if ageHours > 1 {
		return advanceTo(1)
	}
	s.closeRoots, s.rootHistory = []shardRoots{s.rootsByAge[1]}, []recordedRoots{{s.rootsByAge[1], s.countAcknowledgedWrites()}}
	for index := 1; index < rootCount; index++ {
		if err := advanceTo(float64(index) * closeRootHours); err != nil {
			return err
		}
		roots, err := s.listRoots(ctx)
		if err != nil {
			return err
		}
		s.closeRoots = append(s.closeRoots, roots)
	}
	for index := 1; index <= rootCount; index++ {
		if err := advanceTo(float64(index) / rootCount); err != nil {
			return err
		}
		if err := s.recordRoots(ctx); err != nil {
			return err
		}
		// Unmerged, an hour takes three times the disk.
		if index < rootCount && index%(rootCount/4) == 0 {
			if err := s.waitUntilSettled(ctx); err != nil {
				return err
			}
		}
	}
	s.hourWriteCount = s.countAcknowledgedWrites() - s.rootHistory[0].writeCount
	return nil
}

// writeRoots sends writeCount writes in parts of --writes-per-root for each shard. Reading the roots after each part makes the shards publish them.
func (s *realSizeRun) writeRoots(ctx context.Context, writeCount int) error {
	var previous shardRoots
	for partSize := s.options.WritesPerRoot * s.info.ShardCount; writeCount > 0; writeCount -= partSize {
		if err := s.writeBacklog(min(partSize, writeCount)); err != nil {
			return err
		}
		roots, err := s.listRoots(ctx)
		if err != nil {
			return err
		}
		if shard := s.ownedShards[0]; roots[shard].Position != previous[shard].Position {
			s.measurement.Details["last_hour_root_count"]++
		}
		previous = roots
	}
	return nil
}

// recordFileCount records the most files of any node of the run's own cluster.
func (s *realSizeRun) recordFileCount() {
	if s.store.GetCluster() == nil {
		return
	}
	for _, directory := range s.store.GetCluster().ListDataDirectories() {
		fileCount := 0.0
		// The node deletes files meanwhile, so errors are expected.
		_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				fileCount++
			}
			return nil
		})
		s.measurement.Details[fileCountDetail] = max(s.measurement.Details[fileCountDetail], fileCount)
	}
}

// formatDetailName returns the name of a step's figure in a result's details.
func formatDetailName(step, figure string) string {
	return strings.ReplaceAll(step, "-", "_") + "_" + figure
}
