//go:build ignore

// Command load writes to a fixed set of keys until SIGTERM, and then compares every consumer's copy with the writers' record.
package main

import (
	"context"
	"fmt"
	"hash/crc64"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

const (
	keyCount, depotCount, writerCount = 400_000, 500, 8
	displayCount, memberCount         = 150, 4
	writesPerSecond, writesPerRound   = 12_000, 75
)

var (
	crcTable                                              = crc64.MakeTable(crc64.ECMA)
	expected                                              [keyCount]uint64 // The checksum of each value, or 0 for an absent key.
	writeCount, retryCount, snapshotCount, violationCount atomic.Int64
)

func getKey(index int) []byte        { return fmt.Appendf(nil, "%s%07d", getPrefix(index%depotCount), index) }
func getPrefix(depot int) []byte     { return fmt.Appendf(nil, "{depot-%03d}/", depot) }
func getChecksum(data []byte) uint64 { return crc64.Checksum(data, crcTable) }

func newClient() *client.Client {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	return store
}

// runWriter is closed-loop, so a stalled disk builds no backlog. It repeats a failed write until that succeeds.
func runWriter(lifetime context.Context, writerIndex int) {
	store, random := newClient(), rand.New(rand.NewPCG(1, uint64(writerIndex)))
	zipf := rand.NewZipf(random, 1.01, 10, keyCount/writerCount-1)
	ticker := time.NewTicker(time.Second * writesPerRound * writerCount / writesPerSecond)
	for sequence := 0; lifetime.Err() == nil; <-ticker.C {
		values := map[int][]byte{}
		for range writesPerRound {
			slot := sequence
			if sequence++; slot >= keyCount/writerCount {
				slot = []int{random.IntN(keyCount / writerCount), int(zipf.Uint64())}[random.IntN(2)]
			}
			values[slot*writerCount+writerIndex] = nil
			if random.IntN(10) > 0 {
				values[slot*writerCount+writerIndex] = fmt.Appendf(nil, `{"sequence":%d,"scan":"%x%x%x","route":"%s"}`, sequence,
					random.Uint64(), random.Uint64(), random.Uint64(), strings.Repeat("oslo-hamburg/", 6+random.IntN(14)))
			}
		}
		var pending sync.WaitGroup
		var send func(index int, value []byte)
		send = func(index int, value []byte) {
			complete := func(_ client.WriteResult, err error) {
				if err != nil {
					retryCount.Add(1)
					time.AfterFunc(100*time.Millisecond, func() { send(index, value) })
					return
				}
				expected[index] = getChecksum(value)
				writeCount.Add(1)
				pending.Done()
			}
			var err error
			if value == nil {
				err = store.DeleteAsync(context.Background(), getKey(index), complete)
			} else {
				err = store.PutAsync(context.Background(), getKey(index), value, complete)
			}
			if err != nil {
				complete(client.WriteResult{}, err)
			}
		}
		for index, value := range values {
			pending.Add(1)
			send(index, value)
		}
		pending.Wait()
	}
}

// consumerCopy has the checksums and cursors of one consumer or group.
type consumerCopy struct {
	depot   int // -1 for all keys.
	mutex   sync.Mutex
	shards  map[uint32]map[int]uint64
	cursors map[uint32]client.Cursor
}

func newCopy(depot int) *consumerCopy {
	return &consumerCopy{depot: depot, shards: map[uint32]map[int]uint64{}, cursors: map[uint32]client.Cursor{}}
}

func (c *consumerCopy) applyBatch(_ context.Context, batch *client.Batch) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cursors[batch.Shard] != batch.PreviousCursor {
		return fmt.Errorf("shard %d: another member has advanced the cursor", batch.Shard)
	}
	if batch.SnapshotBegin {
		if batch.PreviousCursor != "" {
			snapshotCount.Add(1)
		}
		c.shards[batch.Shard] = map[int]uint64{}
	}
	records := c.shards[batch.Shard]
	for _, change := range batch.Changes {
		index := 0
		for _, digit := range change.Key[len(change.Key)-7:] {
			index = index*10 + int(digit-'0')
		}
		if records[index] != getChecksum(change.OldValue) {
			violationCount.Add(1)
		}
		records[index] = getChecksum(change.Value)
	}
	c.cursors[batch.Shard] = batch.Cursor
	return nil
}

func (c *consumerCopy) follow(ctx context.Context, group string) {
	options := client.FollowOptions{Group: group, OldValues: true, AllowResnapshot: true}
	options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		cursors := map[uint32]client.Cursor{}
		for shard, cursor := range c.cursors {
			cursors[shard] = cursor
		}
		return cursors, nil
	}
	if c.depot >= 0 {
		options.Prefixes = [][]byte{getPrefix(c.depot)}
	}
	store := newClient()
	defer store.Close()
	if err := store.Follow(ctx, options, c.applyBatch); ctx.Err() == nil {
		log.Print("Follow ended: ", err)
	}
}

// followWithRestarts replaces the client after a random time of up to maxLifetime.
func (c *consumerCopy) followWithRestarts(group string, maxLifetime time.Duration) {
	for ; ; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(context.Background(), rand.N(maxLifetime))
		c.follow(ctx, group)
		cancel()
	}
}

func (c *consumerCopy) countDifferences() (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	actual := map[int]uint64{}
	for _, records := range c.shards {
		for index, checksum := range records {
			actual[index] = checksum
		}
	}
	for index, checksum := range expected {
		if c.depot >= 0 && index%depotCount != c.depot {
			checksum = 0
		}
		if actual[index] != checksum {
			count++
		}
	}
	return count
}

func main() {
	lifetime, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() { runWriter(lifetime, index) })
	}
	copies := []*consumerCopy{newCopy(-1), newCopy(-1), newCopy(-1)}
	go copies[0].followWithRestarts("", 1000*time.Hour)
	for range memberCount {
		go copies[1].followWithRestarts("indexer", 1000*time.Hour)
		go copies[2].followWithRestarts("billing", 5*time.Minute)
	}
	for depot := range displayCount {
		copies = append(copies, newCopy(depot))
		go copies[len(copies)-1].followWithRestarts("", []time.Duration{1000 * time.Hour, 2 * time.Minute}[depot%2])
	}
	printCounts := func() {
		log.Printf("writes %d retries %d resnapshots %d violations %d", writeCount.Load(), retryCount.Load(), snapshotCount.Load(), violationCount.Load())
	}
	for ; lifetime.Err() == nil; time.Sleep(5 * time.Second) {
		printCounts()
	}
	writers.Wait()
	time.Sleep(15 * time.Second)
	differenceCount := 0
	for _, c := range copies {
		differenceCount += c.countDifferences()
	}
	printCounts()
	log.Printf("%d copies, %d differences", len(copies), differenceCount)
	if differenceCount > 0 || violationCount.Load() > 0 {
		os.Exit(1)
	}
}
