package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// MinDuration leaves time for the fault-free start of a run.
	MinDuration = 20 * time.Second
	// recoveryTimeout bounds every wait for the cluster after a fault has ended.
	recoveryTimeout = time.Minute
	// writeTimeout outlasts any outage, so that most writes have a definite outcome.
	writeTimeout = 30 * time.Minute
	readTimeout  = 2 * time.Second
	pollInterval = 20 * time.Millisecond

	// maxInitialKeyCount bounds a shard's earlier contents, which every root computation hashes again.
	maxInitialKeyCount = 20000
	clientCount        = 3
	watcherCount       = 3
)

// Options configures a run.
type Options struct {
	Seed     uint64
	Duration time.Duration
	// Directory holds the temporary cluster, and the files of a failed run.
	Directory string
	// ShardCount is the size of a local cluster, and the most shards to test of an external one.
	ShardCount int
	// WriteRate is the number of pipelined writes per second over all shards.
	WriteRate int
	// LargeValueBytes is the size of the large values, which decides most of the cost of a run. 0 means 48 KiB.
	LargeValueBytes int
	// LoadDivisor, if above 1, divides the rate of writes and reads from the first fault on, which makes a simulated fault cheaper.
	LoadDivisor int
	// SearchStepLimit bounds each search for a linearization. 0 means defaultSearchStepLimit.
	SearchStepLimit int
	Progress        io.Writer

	// These fields describe a local cluster. Empty Faults means all that Binary supports.
	Binary                  string
	NodeCount, ReplicaCount int
	Retention               time.Duration
	Faults                  []string
	// CommitTimeout, if above 0, bounds the waits of old_disk_election and leftover_marker for the commits that expose a planted
	// bug on a slow machine. A correct cluster commits nothing from the restored disk, so it is unavailable for that much longer.
	CommitTimeout time.Duration
	// HasSites gives the cluster a primary and a standby site, each with NodeCount nodes.
	HasSites bool
	// Cluster, if set, is a simulated one that replaces the local processes. It supports all faults, has the size and retention that the
	// fields above describe, and its clients use Client.Dial.
	Cluster Cluster

	// Client selects an external cluster if it has endpoints. Faults may be injected into it from
	// FaultsFrom to FaultsUntil after the start.
	Client                  client.Config
	FaultsFrom, FaultsUntil time.Duration
	// OnFaultWindow, if set, is called when the window opens, and must not block. A fault-free start that
	// lasts beyond FaultsFrom then delays the window and the end of the run, instead of failing it.
	OnFaultWindow func()
	// FaultsEnded, if set, keeps the window open beyond FaultsUntil until it is closed, which delays the end of the run.
	FaultsEnded <-chan struct{}
	// IsShared permits writes by other clients.
	IsShared bool
}

func (o *Options) validate() error {
	isExternal := len(o.Client.Endpoints) > 0
	var problem string
	switch {
	case o.Duration < MinDuration:
		problem = fmt.Sprintf("duration is %s, expected at least %s", o.Duration, MinDuration)
	case o.ShardCount < 2 || o.WriteRate < 100*o.ShardCount:
		problem = fmt.Sprintf("%d shards and %d writes per second: expected at least 2 shards and 100 writes per shard", o.ShardCount, o.WriteRate)
	case !isExternal && (o.IsShared || o.FaultsUntil != 0):
		problem = "a shared cluster or a fault window needs endpoints"
	case !isExternal && (o.ReplicaCount < 3 || o.NodeCount <= o.ReplicaCount):
		problem = fmt.Sprintf("%d nodes and %d replicas: expected at least 3 replicas and more nodes than replicas", o.NodeCount, o.ReplicaCount)
	case isExternal && (len(o.Faults) > 0 || o.HasSites):
		problem = "faults cannot be injected into a cluster at endpoints"
	case o.FaultsUntil != 0 && (o.FaultsFrom < MinDuration || o.FaultsUntil <= o.FaultsFrom || o.FaultsUntil > o.Duration):
		problem = fmt.Sprintf("the fault window is %s to %s, expected within %s to %s", o.FaultsFrom, o.FaultsUntil, MinDuration, o.Duration)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", client.ErrInvalidArgument, problem)
}

// run is the state of one run.
type run struct {
	Options
	startTime time.Time
	// cluster is nil if the cluster is external.
	cluster *faultyCluster
	// clients serve readers and writers. Watchers and followers have their own.
	clients []*client.Client
	// writers is parallel to clients. All but the first lack the read right.
	writers    []*client.Client
	tokens     [roleCount]string
	shards     []uint32
	httpClient *http.Client
	// topology has the HTTP addresses of an external cluster.
	topology atomic.Pointer[rootdiffv1.Topology]
	// keyPrefix starts every key of the run, and tags holds a hash tag per shard.
	keyPrefix string
	tags      []string
	// streamWatchers is parallel to watchProtocols.
	streamWatchers []*streamWatcher

	// While isPaused is set no request is issued, so that only doorbells can bring watchers up to date.
	isPaused, isEnding atomic.Bool
	hasStartedFaults   atomic.Bool
	inFlightCount      atomic.Int64
	valueCount         atomic.Uint64

	mutex   sync.Mutex // Guards the fields below, and the records that history points to.
	history *History
	// lastRanAt is 0 unless detectHostStalls runs.
	lastRanAt time.Duration
	// The remaining fields are indexed by shard; watched by watcher first.
	acknowledged []Position
	watched      [][]Position
	delivered    [][]deliveredRoot
	// announced has the latest position that a streamWatcher received, for every shard of the cluster.
	announced []Position
}

// Run records a history and validates it. An error means that the run could not be completed.
func Run(ctx context.Context, options Options) (*Report, error) {
	recording, err := Record(ctx, options)
	if err != nil {
		return nil, err
	}
	recording.run.logProgress("validating")
	return recording.Validate()
}

// Recording is a run that has ended.
type Recording struct {
	run *run
	// logs is indexed by node.
	logs [][]byte
}

// Record is the first half of Run. It leaves no node running.
func Record(ctx context.Context, options Options) (_ *Recording, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := newRun(options)
	r.logProgress("seed %d", r.Seed)
	if !r.history.IsExternal {
		kinds, selectErr := selectFaults(ctx, &options)
		if selectErr != nil {
			return nil, selectErr
		}
		if options.Cluster == nil {
			processes, startErr := startProcessCluster(ctx, &options)
			if startErr != nil {
				return nil, startErr
			}
			defer func() { err = errors.Join(err, processes.Stop()) }()
			options.Cluster = processes
		}
		r.cluster = newFaultyCluster(r, options.Cluster, kinds)
		if options.HasSites {
			if err := r.cluster.createStandbySite(ctx); err != nil {
				return nil, err
			}
		}
		if err := r.cluster.createTokens(ctx); err != nil {
			return nil, err
		}
	}
	transport := &http.Transport{TLSClientConfig: r.Client.TLS}
	if r.Client.Dial != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return r.Client.Dial(ctx, address) }
	}
	r.httpClient = &http.Client{Transport: transport}
	defer r.httpClient.CloseIdleConnections()
	if err := r.recordHistory(ctx); err != nil {
		return nil, err
	}
	if r.cluster == nil {
		return &Recording{run: r}, nil
	}
	recording := &Recording{run: r, logs: make([][]byte, len(r.cluster.ListNodes()))}
	for index := range recording.logs {
		r.cluster.Kill(index)
	}
	for index := range recording.logs {
		if recording.logs[index], err = r.cluster.ReadLog(index); err != nil {
			return nil, err
		}
	}
	return recording, r.cluster.inspectLogs()
}

// Validate is the second half of Run.
func (recording *Recording) Validate() (*Report, error) {
	report := Validate(recording.run.history)
	if !report.Passed {
		return report, recording.run.saveFailure(report, recording.logs)
	}
	return report, nil
}

func newRun(options Options) *run {
	options.LargeValueBytes = cmp.Or(options.LargeValueBytes, defaultLargeValueBytes)
	r := &run{Options: options, startTime: time.Now()}
	r.keyPrefix = fmt.Sprintf("check/%08x/", uint32(time.Now().UnixMicro()))
	r.history = &History{Version: historyVersion, Seed: r.Seed, WatcherCount: watcherCount + len(watchProtocols), IsShared: r.IsShared, IsExternal: len(r.Client.Endpoints) > 0}
	r.history.SearchStepLimit = r.SearchStepLimit
	return r
}

func (r *run) getTime() time.Duration { return time.Since(r.startTime) }

func (r *run) logProgress(format string, arguments ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, "%s %6.1fs %s\n", time.Now().Format("15:04:05.000"), r.getTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// record runs update under the mutex.
func (r *run) record(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.history)
}

func (r *run) recordFailure(format string, arguments ...any) {
	message := fmt.Sprintf("at %s: %s", r.getTime().Round(time.Millisecond), fmt.Sprintf(format, arguments...))
	r.logProgress("%s", message)
	r.record(func(h *History) { h.Failures = append(h.Failures, message) })
}

// newRandom returns the generator of one actor.
func (r *run) newRandom(role string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(hashValue(fmt.Appendf(nil, "%d %s %d", r.Seed, role, index))))
}

func (r *run) getEndpoints() []string {
	if r.cluster != nil {
		return r.cluster.getEndpoints()
	}
	return r.Client.Endpoints
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// scaleInterval applies LoadDivisor to the interval between two requests of an actor.
func (r *run) scaleInterval(interval time.Duration) time.Duration {
	if r.hasStartedFaults.Load() {
		return interval * time.Duration(max(r.LoadDivisor, 1))
	}
	return interval
}

// retryUntilSuccess repeats attempt for up to timeout, and returns its last error.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; {
		attemptContext, cancel := context.WithTimeout(ctx, 5*readTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (r *run) recordHistory(parent context.Context) error {
	ctx, cancel := context.WithTimeout(parent, r.Duration+writeTimeout)
	var actors sync.WaitGroup
	stopActors := sync.OnceFunc(func() {
		cancel()
		for _, store := range slices.Concat(r.clients, r.writers[min(1, len(r.writers)):]) {
			_ = store.Close() // It fails the pending writes, which stay unknown.
		}
		actors.Wait()
	})
	defer stopActors()
	if err := r.prepare(ctx); err != nil {
		return err
	}
	r.logProgress("load starts on %d shards, retention %s", len(r.shards), r.history.Retention)
	if r.Cluster == nil {
		actors.Go(func() { r.detectHostStalls(ctx) })
	}
	for _, shard := range r.shards {
		actors.Go(func() { r.runPipelinedWriter(ctx, shard) })
		actors.Go(func() { r.runIdempotentWriter(ctx, shard) })
		for index := range clientCount {
			actors.Go(func() { r.runRegisterClient(ctx, shard, index) })
		}
	}
	for index := range watcherCount {
		actors.Go(func() { r.runWatcher(ctx, index) })
	}
	for _, w := range r.streamWatchers {
		actors.Go(func() { w.readStreams(ctx) })
	}
	for index := range followerCount {
		actors.Go(func() { r.runFollower(ctx, index) })
	}
	for index := range diffReaderCount {
		actors.Go(func() { r.runDiffReader(ctx, index) })
	}
	actors.Go(func() { r.runReturningFollowers(ctx) })
	if r.cluster == nil {
		actors.Go(func() { r.refreshTopology(ctx) })
	} else {
		actors.Go(func() { r.runGroup(ctx) })
		actors.Go(func() { r.runStoredCursorGroups(ctx) })
		actors.Go(func() { r.runHeldConsumer(ctx) })
		actors.Go(func() { r.runExpiringWriter(ctx) })
	}
	actors.Go(func() { r.runHTTPWatcher(ctx) })
	actors.Go(func() { r.runScanner(ctx) })
	actors.Go(func() { r.runReconciler(ctx) })
	actors.Go(func() { r.runProofReader(ctx) })
	actors.Go(func() { r.runTimeReader(ctx) })
	actors.Go(func() { r.runWriteBackLoop(ctx) })
	if err := r.runPhases(ctx); err != nil {
		r.recordFailure("the run was aborted: %v", err)
		// The final contents, if they can be read, tell whether writes were lost as well.
		r.isEnding.Store(true)
		r.isPaused.Store(true)
		if wait.Sleep(ctx, readTimeout) && r.recordFinalContents(ctx, readTimeout) == nil {
			r.awaitFollowers(ctx)
		} else {
			r.readSmallKeys(ctx)
		}
	}
	stopActors()
	r.record(func(h *History) { h.Duration = r.getTime() })
	return parent.Err()
}

// prepare finds a tag for each shard and records the initial contents.
func (r *run) prepare(ctx context.Context) (err error) {
	for range clientCount {
		store, err := r.newClient()
		if err != nil {
			return err
		}
		r.clients = append(r.clients, store)
	}
	r.writers = append(r.writers, r.clients[0])
	for _, role := range [clientCount - 1]role{roleWrite, rolePrefixWrite} {
		store, err := r.newRoleClient(role)
		if err != nil {
			return err
		}
		r.writers = append(r.writers, store)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*readTimeout)
	defer cancel()
	topology, err := r.clients[0].GetTopology(ctx)
	if err != nil {
		return err
	}
	r.topology.Store(topology)
	count := min(r.ShardCount, int(topology.ShardCount))
	r.history.ShardCount, r.history.Retention = count, time.Duration(topology.RetentionMs)*time.Millisecond
	r.tags, r.acknowledged, r.delivered = make([]string, count), make([]Position, count), make([][]deliveredRoot, count)
	for range r.history.WatcherCount {
		r.watched = append(r.watched, make([]Position, count))
	}
	r.announced = make([]Position, topology.ShardCount)
	for index, protocol := range watchProtocols {
		r.streamWatchers = append(r.streamWatchers, r.newStreamWatcher(protocol, watcherCount+index, r.newRandom("stream watcher", index)))
	}
	for shard := range uint32(count) {
		r.shards = append(r.shards, shard)
	}
	for number := 0; slices.Contains(r.tags, ""); number++ {
		tag := fmt.Sprintf("{%d}", number)
		shard, err := r.clients[0].Locate(ctx, []byte(tag))
		if err != nil {
			return err
		}
		if int(shard) < count {
			r.tags[shard] = tag
		}
	}
	for _, shard := range r.shards {
		snapshot, err := r.readSnapshot(ctx, shard, maxInitialKeyCount)
		if err != nil {
			return err
		}
		r.history.Initial = append(r.history.Initial, snapshot)
	}
	return nil
}

func (r *run) readSnapshot(ctx context.Context, shard uint32, maxKeyCount int) (Snapshot, error) {
	snapshot := Snapshot{Contents: map[string]Hash{}}
	options := client.DiffOptions{Shard: shard}
	if r.IsShared {
		options.Prefixes = [][]byte{[]byte(r.keyPrefix)}
	}
	err := r.clients[0].Diff(ctx, options, func(page client.Page) error {
		snapshot.Root = convertRoot(page.Position, page.Root)
		for _, change := range page.Changes {
			snapshot.Contents[string(change.Key)] = hashValue(change.Value)
		}
		if len(snapshot.Contents) > maxKeyCount {
			return fmt.Errorf("%w: shard %d has more than %d keys; check it as a shared cluster", client.ErrInvalidArgument, shard, maxKeyCount)
		}
		return nil
	})
	return snapshot, err
}

func (r *run) runPhases(ctx context.Context) error {
	r.stallSubscribers(ctx)
	r.hasStartedFaults.Store(true)
	var err error
	switch {
	case r.cluster != nil:
		err = r.cluster.injectFaults(ctx)
	case r.FaultsUntil != 0:
		err = r.awaitExternalFaults(ctx)
	}
	if err != nil {
		return err
	}
	wait.Sleep(ctx, r.Duration-r.getTime())
	r.isEnding.Store(true)
	r.isPaused.Store(true)
	if err := r.awaitConvergence(ctx, "the end", r.getTime()); err != nil {
		return err
	}
	if err := r.recordFinalContents(ctx, recoveryTimeout); err != nil {
		return err
	}
	r.awaitFollowers(ctx)
	return nil
}

func (r *run) recordFinalContents(ctx context.Context, timeout time.Duration) error {
	final := make([]Snapshot, len(r.shards))
	for _, shard := range r.shards {
		if err := retryUntilSuccess(ctx, timeout, func(ctx context.Context) (err error) {
			final[shard], err = r.readSnapshot(ctx, shard, 100*maxInitialKeyCount)
			return err
		}); err != nil {
			return fmt.Errorf("reading the final contents of shard %d: %w", shard, err)
		}
	}
	r.record(func(h *History) { h.Final = final })
	return nil
}

func (r *run) awaitExternalFaults(ctx context.Context) error {
	r.logProgress("faults may be injected from Unix time %d to %d", r.startTime.Add(r.FaultsFrom).Unix()+1, r.startTime.Add(r.FaultsUntil).Unix())
	wait.Sleep(ctx, r.FaultsFrom-r.getTime())
	if r.OnFaultWindow != nil {
		r.OnFaultWindow()
	}
	if r.FaultsEnded != nil {
		select {
		case <-r.FaultsEnded:
		case <-ctx.Done():
		}
		delay := max(0, r.getTime()+2*time.Second-r.FaultsUntil)
		r.FaultsUntil, r.Duration = r.FaultsUntil+delay, r.Duration+delay
	}
	wait.Sleep(ctx, r.FaultsUntil-time.Second-r.getTime())
	r.isPaused.Store(true)
	wait.Sleep(ctx, r.FaultsUntil-r.getTime())
	err := r.awaitConvergence(ctx, "the fault window", r.FaultsUntil)
	r.record(func(h *History) {
		h.Faults = append(h.Faults, Fault{Kind: "external", Start: r.FaultsFrom, End: r.FaultsUntil, RecoveredAt: r.getTime()})
	})
	r.isPaused.Store(false)
	return err
}

// awaitWatchers waits until each watcher has the positions, or for longer than the promise allows.
func (r *run) awaitWatchers(ctx context.Context, positions []Position) {
	r.waitUntil(ctx, r.getTime(), 2*convergenceLimit, func() bool { // The validator reports a timeout.
		for _, watched := range r.watched {
			for shard, position := range positions {
				if watched[shard].compare(position) < 0 {
					return false
				}
			}
		}
		return true
	})
}

// awaitConvergence records a Pause. The caller has set isPaused and ended every fault.
func (r *run) awaitConvergence(ctx context.Context, cause string, healedAt time.Duration) error {
	defer r.record(func(h *History) { h.Pauses = append(h.Pauses, Pause{cause, healedAt, r.getTime()}) })
	var arrivals sync.WaitGroup
	defer arrivals.Wait()
	arrivals.Go(func() { r.recordArrivals(ctx, cause, healedAt) })
	if err := retryUntilSuccess(ctx, recoveryTimeout, func(context.Context) error {
		if count := r.inFlightCount.Load(); count > 0 {
			return fmt.Errorf("%d writes are still in flight %s after %s", count, recoveryTimeout, cause)
		}
		return nil
	}); err != nil {
		return err
	}
	r.awaitWatchers(ctx, r.acknowledged)
	// Reading the roots comes second, because it could make the cluster publish them.
	err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
		positions, err := r.readRoots(ctx, r.clients[0])
		r.awaitWatchers(ctx, positions)
		return err
	})
	if err == nil && !r.IsShared {
		r.sendNoOpWrites(ctx)
	}
	return err
}

// saveFailure writes the history, the report and the node logs.
func (r *run) saveFailure(report *Report, logs [][]byte) (err error) {
	if err := os.MkdirAll(r.Directory, 0o750); err != nil {
		return err
	}
	report.FailureDirectory, err = os.MkdirTemp(r.Directory, fmt.Sprintf("rootdiff-check-seed-%d-", r.Seed))
	if err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "start: %s\n", r.startTime.Format(time.RFC3339Nano))
	for _, fault := range r.history.Faults {
		fmt.Fprintf(&text, "%.3f to %.3f, recovered at %.3f: %s %s\n", fault.Start.Seconds(), fault.End.Seconds(), fault.RecoveredAt.Seconds(), fault.Kind, fault.Detail)
	}
	for _, stall := range r.history.HostStalls {
		fmt.Fprintf(&text, "%.3f to %.3f: host_stall\n", stall.Start.Seconds(), stall.End.Seconds())
	}
	err = errors.Join(report.WriteText(&text), os.WriteFile(filepath.Join(report.FailureDirectory, "report.txt"), []byte(text.String()), 0o640),
		r.history.Save(filepath.Join(report.FailureDirectory, "history.json.gz")))
	for index, log := range logs {
		err = errors.Join(err, os.WriteFile(filepath.Join(report.FailureDirectory, fmt.Sprintf("node%d.log", index+1)), log, 0o640))
	}
	return err
}
