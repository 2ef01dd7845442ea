package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// outageTimeout outlasts any outage, so that each write has a definite outcome.
	outageTimeout      = 30 * time.Minute
	convergenceTimeout = time.Minute
	loadInterval       = 5 * time.Millisecond
	timeLayout         = "15:04:05.000"
)

// probe writes numbered keys to each shard, one at a time, and follows them.
type probe struct {
	store       *client.Client
	prefix      string
	tags        []string
	stopWriters context.CancelFunc
	writers     sync.WaitGroup

	mutex sync.Mutex // Guards the fields below.
	// acknowledgedAt has, for each shard, the time of each write's acknowledgement.
	acknowledgedAt [][]time.Time
	followers      []*follower
	errs           []error
	// latencies and loadCount cover the time since takenAt.
	latencies []time.Duration
	loadCount int
	takenAt   time.Time
}

// follower is a copy of the probe's keys.
type follower struct {
	name string
	// keys has, for each shard, the time at which each key arrived.
	keys []map[string]time.Time
	// snapshotCount includes the first snapshot of each shard.
	snapshotCount int
}

func startProbe(ctx context.Context, config client.Config) (*probe, error) {
	config.Timeout = outageTimeout
	store, err := client.New(config)
	if err != nil {
		return nil, err
	}
	shardCount, err := store.GetShardCount(ctx)
	if err != nil {
		return nil, err
	}
	p := &probe{store: store, prefix: fmt.Sprintf("siteloss/%d/", time.Now().Unix()), tags: make([]string, shardCount), acknowledgedAt: make([][]time.Time, shardCount), takenAt: time.Now()}
	for number := 0; slices.Contains(p.tags, ""); number++ {
		shard, err := store.Locate(ctx, fmt.Appendf(nil, "{%d}", number))
		if err != nil {
			return nil, err
		}
		p.tags[shard] = fmt.Sprintf("{%d}", number)
	}
	for name, options := range map[string]client.FollowOptions{
		"own cursors":                  {},
		"own cursors, standby-only":    {StandbyOnly: true},
		"stored cursors, standby-only": {StandbyOnly: true, Group: p.prefix, GroupMember: "only", StoreCursors: true},
	} {
		if err := p.startFollower(config, name, options); err != nil {
			return nil, err
		}
	}
	ctx, p.stopWriters = context.WithCancel(ctx)
	for shard := range p.tags {
		p.writers.Go(func() { p.runWriter(ctx, shard) })
	}
	p.writers.Go(func() { p.runLoad(ctx) })
	return p, nil
}

func (p *probe) getKey(shard, sequence int) string {
	return fmt.Sprintf("%s%s/%08d", p.prefix, p.tags[shard], sequence)
}

func (p *probe) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

func (p *probe) runWriter(ctx context.Context, shard int) {
	for sequence, delay := 0, rand.N(*intervalFlag); wait.Sleep(ctx, delay); sequence++ {
		startedAt := time.Now()
		if _, err := p.store.Put(context.WithoutCancel(ctx), []byte(p.getKey(shard, sequence)), nil); err != nil {
			p.update(func() { p.errs = append(p.errs, fmt.Errorf("write %d of shard %d: %w", sequence, shard, err)) })
			return
		}
		p.update(func() {
			p.acknowledgedAt[shard], p.latencies = append(p.acknowledgedAt[shard], time.Now()), append(p.latencies, time.Since(startedAt))
		})
		delay = *intervalFlag - time.Since(startedAt)
	}
}

// runLoad skips the writes that an outage has delayed.
func (p *probe) runLoad(ctx context.Context) {
	countWrite := func(_ client.WriteResult, err error) {
		if err == nil {
			p.update(func() { p.loadCount++ })
		}
	}
	for ticks := time.Tick(loadInterval); *rateFlag > 0 && ctx.Err() == nil; <-ticks {
		for range *rateFlag * int(loadInterval) / int(time.Second) {
			value := fmt.Appendf(nil, `{"weight":%d,"scans":["%032x","%032x"],"note":"%0150d"}`, rand.IntN(1e6), rand.Uint64(), rand.Uint64(), rand.Uint64())
			// It fails only once ctx has ended.
			_ = p.store.PutAsync(ctx, fmt.Appendf(nil, "siteloss/load/%010d", rand.IntN(*recordsFlag)), value, countWrite)
		}
	}
}

func (p *probe) startFollower(config client.Config, name string, options client.FollowOptions) error {
	store, err := client.New(config)
	if err != nil {
		return err
	}
	f := &follower{name: name, keys: make([]map[string]time.Time, len(p.tags))}
	p.followers = append(p.followers, f)
	options.Prefixes, options.AllowResnapshot = [][]byte{[]byte(p.prefix)}, true
	go func() {
		err := store.Follow(context.Background(), options, func(_ context.Context, batch *client.Batch) error {
			p.update(func() {
				if batch.SnapshotBegin {
					f.keys[batch.Shard], f.snapshotCount = map[string]time.Time{}, f.snapshotCount+1
				}
				for _, change := range batch.Changes {
					f.keys[batch.Shard][string(change.Key)] = time.Now()
				}
			})
			return nil
		})
		p.update(func() { p.errs = append(p.errs, fmt.Errorf("the follower with %s has ended: %w", name, err)) })
	}()
	return nil
}

// takeLatencies describes the writes since the last call.
func (p *probe) takeLatencies() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latencies, rate := p.latencies, float64(len(p.latencies)+p.loadCount)/time.Since(p.takenAt).Seconds()
	p.latencies, p.loadCount, p.takenAt = nil, 0, time.Now()
	if len(latencies) == 0 {
		return "no write was acknowledged"
	}
	slices.Sort(latencies)
	getQuantile := func(quantile float64) time.Duration {
		return latencies[int(quantile*float64(len(latencies)-1))].Round(time.Millisecond)
	}
	return fmt.Sprintf("%.0f writes/s; probes: p50 %s, p99 %s, max %s", rate, getQuantile(0.5), getQuantile(0.99), getQuantile(1))
}

// finish stops the writers and prints the result. It fails if a write has failed, or a copy differs from the store.
func (p *probe) finish() error {
	p.stopWriters()
	p.writers.Wait()
	stored, storedCount := map[string]bool{}, 0
	for record, err := range p.store.Scan(context.Background(), client.ScanOptions{Prefix: []byte(p.prefix)}) {
		if err != nil {
			return err
		}
		stored[string(record.Key)], storedCount = true, storedCount+1
	}
	p.printLosses(stored)
	isEqual := func(f *follower) bool {
		count := 0
		for _, keys := range f.keys {
			for key := range keys {
				if count++; !stored[key] {
					return false
				}
			}
		}
		return count == storedCount
	}
	deadline := time.Now().Add(convergenceTimeout)
	for _, f := range p.followers {
		isExact := false
		for p.update(func() { isExact = isEqual(f) }); !isExact && time.Now().Before(deadline); p.update(func() { isExact = isEqual(f) }) {
			time.Sleep(time.Second)
		}
		p.update(func() {
			log.Printf("follower with %s: %d resnapshots, exact copy: %t, median delay %s", f.name, f.snapshotCount-len(p.tags), isExact, p.getMedianDelay(f))
			if !isExact {
				p.errs = append(p.errs, fmt.Errorf("the copy of the follower with %s differs from the store", f.name))
			}
		})
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Join(p.errs...)
}

// getMedianDelay returns the time from an acknowledgement to the key's arrival at f. It requires the mutex.
func (p *probe) getMedianDelay(f *follower) time.Duration {
	delays := []time.Duration{0}
	for shard, times := range p.acknowledgedAt {
		for sequence, acknowledgedAt := range times {
			if arrivedAt, found := f.keys[shard][p.getKey(shard, sequence)]; found {
				delays = append(delays, arrivedAt.Sub(acknowledgedAt))
			}
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2].Round(time.Millisecond)
}

// printLosses takes each shard's longest gap between two acknowledgements for its outage.
func (p *probe) printLosses(stored map[string]bool) {
	var starts, ends []time.Time
	var lostCount, lossyShardCount int
	var longestLoss time.Duration
	for shard, times := range p.acknowledgedAt {
		gapIndex, lastKeptIndex, lastLostIndex := 0, 0, 0
		for sequence := range times {
			if sequence+1 < len(times) && times[sequence+1].Sub(times[sequence]) > times[gapIndex+1].Sub(times[gapIndex]) {
				gapIndex = sequence
			}
			if !stored[p.getKey(shard, sequence)] {
				lostCount, lastLostIndex = lostCount+1, sequence
			} else if lastLostIndex == 0 {
				lastKeptIndex = sequence
			}
		}
		if lastLostIndex > 0 {
			lossyShardCount, longestLoss = lossyShardCount+1, max(longestLoss, times[lastLostIndex].Sub(times[lastKeptIndex]))
		}
		if len(times) > 1 {
			starts, ends = append(starts, times[gapIndex]), append(ends, times[gapIndex+1])
		}
	}
	if len(starts) == 0 {
		return
	}
	slices.SortFunc(starts, time.Time.Compare)
	slices.SortFunc(ends, time.Time.Compare)
	start, median, last := starts[len(starts)/2], ends[len(ends)/2], ends[len(ends)-1]
	log.Printf("lost: %d acknowledged probes on %d shards; at most %s from a shard's last kept probe to its last lost one",
		lostCount, lossyShardCount, longestLoss.Round(time.Millisecond))
	log.Printf("outage: from %s; half of the shards served after %s, and all after %s, at %s", start.UTC().Format(timeLayout),
		median.Sub(start).Round(time.Millisecond), last.Sub(start).Round(time.Millisecond), last.UTC().Format(timeLayout))
}
