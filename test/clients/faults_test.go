//go:build clients

package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// writeChain draws writes that have the key's previous state as their condition, so one that applies twice or out of order fails.
type writeChain struct {
	prefix               string
	keyCount, writeCount int
	random               *rand.Rand
	contents             map[string]string
}

func newWriteChain(prefix string, keyCount int) *writeChain {
	return &writeChain{prefix: prefix, keyCount: keyCount, random: rand.New(rand.NewPCG(1, 2)), contents: map[string]string{}}
}

func (c *writeChain) drawWrites(count int) (writes []write) {
	for range count {
		c.writeCount++
		key := fmt.Sprint(c.prefix, c.random.IntN(1+c.random.IntN(c.keyCount)))
		next := newPut(key, fmt.Sprint(c.writeCount), object{"if_absent": true})
		previous, found := c.contents[key]
		if c.contents[key] = string(next.Value); found {
			next.Options = object{"if_value_hash": tree.HashValue([]byte(previous)).String()}
		}
		if found && c.random.IntN(4) == 0 {
			next.Kind, next.Value = "delete", nil
			delete(c.contents, key)
		}
		writes = append(writes, next)
	}
	return writes
}

// startLossyProxies returns a proxy for each of urls. While isLossy is set, they lose, truncate and delay some of the requests and responses.
func startLossyProxies(t *testing.T, urls []string, isLossy *atomic.Bool) (proxyURLs []string) {
	var requestCount atomic.Int64
	var delayed sync.WaitGroup
	t.Cleanup(delayed.Wait)
	for _, url := range urls {
		forward := func(ctx context.Context, path string, body []byte) (int, []byte, error) {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+path, bytes.NewReader(body))
			if err != nil {
				return 0, nil, err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return 0, nil, err
			}
			defer response.Body.Close()
			body, err = io.ReadAll(response.Body)
			return response.StatusCode, body, err
		}
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // The node refuses an incomplete one.
			path, fault := request.URL.RequestURI(), rand.New(rand.NewPCG(uint64(requestCount.Add(1)), 0)).IntN(40)
			if !isLossy.Load() {
				fault = -1
			}
			if fault == 0 && request.URL.Path == "/v1/write-many" {
				delayed.Go(func() {
					time.Sleep(300 * time.Millisecond)
					_, _, _ = forward(t.Context(), path, body)
				})
			}
			if fault == 0 {
				panic(http.ErrAbortHandler)
			}
			status, body, err := forward(request.Context(), path, body)
			switch {
			case fault == 1:
				panic(http.ErrAbortHandler)
			case fault == 2 || err != nil:
				http.Error(response, "<html>Bad Gateway</html>", http.StatusBadGateway)
			default:
				response.Header().Set("Content-Length", strconv.Itoa(len(body)))
				if response.WriteHeader(status); fault == 3 {
					body = body[:len(body)/2]
				}
				_, _ = response.Write(body)
			}
		}))
		t.Cleanup(server.Close)
		proxyURLs = append(proxyURLs, server.URL)
	}
	return proxyURLs
}

// Both languages share the faults, each with a writer, a group with the cursor swap, a group with stored cursors and a copy in memory.
func TestWritesAndCopiesAreExactThroughFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	var isLossy atomic.Bool
	isLossy.Store(true)
	urls := startLossyProxies(t, f.urls, &isLossy)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	type workload struct {
		language
		chain                     *writeChain
		swapped, stored, inMemory *database
		members                   []*consumer
		storedMember              *consumer
	}
	var workloads []*workload
	getStoredOptions := func(w *workload) object {
		return object{"prefixes": []string{w.chain.prefix}, "group": "stored", "member": "only", "store_cursors": true}
	}
	for _, l := range languages {
		w := &workload{language: l, chain: newWriteChain(l.name+"/", 400), swapped: newDatabase(t, true), stored: newDatabase(t, false), inMemory: newDatabase(t, false)}
		w.swapped.failureInterval, w.stored.failureInterval, w.inMemory.failureInterval = 101, 53, 53
		prefixes := []string{w.chain.prefix}
		for range 3 {
			w.members = append(w.members, l.startConsumer(t, urls, w.swapped, object{"prefixes": prefixes, "group": "swapped", "loads_cursors": true}))
		}
		w.storedMember = l.startConsumer(t, urls, w.stored, getStoredOptions(w))
		l.startConsumer(t, urls, w.inMemory, object{"prefixes": prefixes})
		d := l.startDriver(t, object{"endpoints": urls, "timeout": waitTimeout.Seconds()})
		writers.Go(func() {
			for wait.Sleep(ctx, 50*time.Millisecond) {
				answer, err := d.tryCall(request{Call: "writer", Writes: w.chain.drawWrites(200)})
				if !assert.NoError(t, err) || !assert.Empty(t, answer.Code, answer.Message) {
					return
				}
			}
		})
		workloads = append(workloads, w)
	}
	waitForProgress := func() {
		for _, w := range workloads {
			for _, d := range []*database{w.swapped, w.stored, w.inMemory} {
				var initialCount int
				d.runLocked(func() { initialCount = d.changeCount })
				waitUntil(t, "changes arrive", func() (hasAdvanced bool) {
					d.runLocked(func() { hasAdvanced = d.changeCount > initialCount+200 })
					return hasAdvanced
				})
			}
		}
	}
	waitForProgress()
	for index := range f.urls {
		f.Kill(index)
		waitForProgress()
		for _, w := range workloads {
			switch index {
			case 0:
				w.members[0].sendSignal(syscall.SIGKILL)
			case 1:
				w.members[1].sendSignal(syscall.SIGSTOP)
			default:
				w.members[1].sendSignal(syscall.SIGCONT)
				w.storedMember.sendSignal(syscall.SIGKILL)
				<-w.storedMember.ended
				w.storedMember = w.startConsumer(t, urls, w.stored, getStoredOptions(w))
			}
		}
		require.NoError(t, f.Restart(index))
		f.waitUntilReady(t)
		if index == 1 {
			for _, w := range workloads {
				w.members[2].waitUntil("the last running member has every shard", func() bool { return len(w.members[2].shards) == shardCount })
			}
		}
	}
	require.NoError(t, f.Pause(0))
	time.Sleep(4 * time.Second) // It exceeds the timeout of an attempt.
	waitForProgress()
	require.NoError(t, f.Resume(0))
	waitForProgress()
	stopWriters()
	writers.Wait()
	isLossy.Store(false)
	for _, w := range workloads {
		require.Equal(t, w.chain.contents, f.readContents(t, w.chain.prefix))
		for _, d := range []*database{w.swapped, w.stored, w.inMemory} {
			d.waitUntilEqual(w.chain.contents)
		}
		require.Equal(t, shardCount, w.swapped.snapshotCount)
		for _, member := range w.members[1:] {
			member.waitUntilCurrent(shardCount / 2)
		}
		t.Logf("%s: %d writes", w.name, w.chain.writeCount)
	}
}

func TestFollow(t *testing.T) {
	t.Parallel()
	f, other := startFixture(t, localcluster.Config{NodeCount: 1}), startFixture(t, localcluster.Config{NodeCount: 1})
	writeRound := func(t *testing.T, d *driver, chain *writeChain) {
		d.call(request{Call: "writer", Writes: chain.drawWrites(300)}, nil)
	}
	t.Run("StoredCursorsRepeatNothingAfterAStop", func(t *testing.T) {
		t.Parallel()
		runForEachLanguage(t, func(t *testing.T, l language) {
			d, chain, copied := l.startDriver(t, object{"endpoints": f.urls}), newWriteChain("stored-"+l.name+"/", 100), newDatabase(t, false)
			for round := range 3 {
				writeRound(t, d, chain)
				// Another ID gets the shards only if the last member has left.
				c := l.startConsumer(t, f.urls, copied, object{"prefixes": []string{chain.prefix}, "group": "stored", "member": fmt.Sprint(round), "store_cursors": true})
				copied.waitUntilEqual(chain.contents)
				c.waitUntilCurrent(shardCount)
				c.stopFollow()
				require.Equal(t, shardCount, copied.snapshotCount)
			}
			copied.changeCount = 0
			c := l.startConsumer(t, f.urls, copied, object{"prefixes": []string{chain.prefix}, "group": "stored", "member": "last", "store_cursors": true})
			c.waitUntilCurrent(shardCount)
			c.stopFollow()
			require.Zero(t, copied.changeCount)
		})
	})
	t.Run("SlowHandlerKeepsItsShardsAndExpiresItsStatus", func(t *testing.T) {
		t.Parallel()
		runForEachLanguage(t, func(t *testing.T, l language) {
			d, chain, copied := l.startDriver(t, object{"endpoints": f.urls}), newWriteChain("slow-"+l.name+"/", 100), newDatabase(t, true)
			options := object{"prefixes": []string{chain.prefix}, "group": "slow", "loads_cursors": true}
			members := []*consumer{l.startConsumer(t, f.urls, copied, options), l.startConsumer(t, f.urls, copied, options)}
			for _, member := range members {
				member.waitUntilCurrent(shardCount / 2)
			}
			copied.runLocked(func() { copied.handlerDelay = 4 * time.Second })
			writeRound(t, d, chain)
			require.Never(t, func() bool { return maps.Equal(chain.contents, copied.copyContents()) }, 3500*time.Millisecond, 50*time.Millisecond)
			copied.waitUntilEqual(chain.contents)
			members[0].waitUntil("a status has expired", func() bool { return members[0].staleBatchCount+members[1].staleBatchCount > 0 })
			members[0].stopFollow()
			members[1].waitUntilCurrent(shardCount)
		})
	})
	t.Run("RefusedCursorsNeedASnapshot", func(t *testing.T) {
		t.Parallel()
		runForEachLanguage(t, func(t *testing.T, l language) {
			prefix, copied := "restored-"+l.name+"/", newDatabase(t, true)
			for index, cluster := range []fixture{other, f} {
				chain, options := newWriteChain(prefix, 100/(index+1)), object{"prefixes": []string{prefix}, "loads_cursors": true}
				writeRound(t, l.startDriver(t, object{"endpoints": cluster.urls}), chain)
				if index > 0 {
					l.startConsumer(t, cluster.urls, copied, options).expectEnd("resnapshot")
					options["allow_resnapshot"] = true
				}
				var partitions []*consumer
				for partition := range 2 {
					options["partition"] = []int{partition, 2}
					partitions = append(partitions, l.startConsumer(t, cluster.urls, copied, options))
				}
				for _, c := range partitions {
					c.waitUntilCurrent(0)
					c.stopFollow()
				}
				require.Equal(t, chain.contents, copied.copyContents())
			}
		})
	})
}

// The client's timeout exceeds the test's, so the writes to the other shards end only if they pass the unfinished ones.
func TestUnavailableShardDoesNotBlockOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{ReplicaCount: 1})
	const pausedIndex = 2
	leaders, err := f.GetLeaders(t.Context(), 0)
	require.NoError(t, err)
	require.Contains(t, leaders, pausedIndex)
	// The drivers' node learns the topology before the fault.
	drivers, chains := make([]*driver, len(languages)), make([]*writeChain, len(languages))
	for index, l := range languages {
		drivers[index], chains[index] = l.startDriver(t, object{"endpoints": f.urls[:1], "timeout": 300}), newWriteChain(l.name+"/", 100)
		drivers[index].call(request{Call: "writer", Writes: chains[index].drawWrites(100)}, nil)
	}
	require.NoError(t, f.Pause(pausedIndex))
	var group sync.WaitGroup
	for index, d := range drivers {
		group.Go(func() {
			defer time.AfterFunc(waitTimeout, func() { _ = d.process.Kill() }).Stop()
			for range 2 {
				// The second call waits for a write to each available key of the first, which also has unavailable keys.
				calls := []request{{Call: "queue_writes", Writes: chains[index].drawWrites(200)}, {Call: "write_many"}}
				for _, queued := range calls[0].Writes {
					if leaders[keyspace.LocateKey(queued.Key, shardCount)] != pausedIndex {
						expected, condition := chains[index].contents[string(queued.Key)], object{"if_absent": true}
						if expected != "" {
							condition = object{"if_value_hash": tree.HashValue([]byte(expected)).String()}
						}
						calls[1].Writes = append(calls[1].Writes, write{Operations: []write{{Kind: "check", Key: queued.Key, Options: condition}}})
					}
				}
				assert.NotEmpty(t, calls[1].Writes)
				for _, call := range calls {
					answer, err := d.tryCall(call)
					if !assert.NoError(t, err, "%s in %s", call.Call, languages[index].name) || !assert.Empty(t, answer.Code, answer.Message) {
						return
					}
				}
			}
		})
	}
	group.Wait()
	require.NoError(t, f.Resume(pausedIndex))
	for index, d := range drivers {
		d.call(request{Call: "flush_writes"}, nil)
		require.Equal(t, chains[index].contents, f.readContents(t, chains[index].prefix))
	}
}

func TestLostQuorumIsReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	var consumers []*consumer
	var drivers []*driver
	for _, l := range languages {
		consumers = append(consumers, l.startConsumer(t, f.urls[:1], newDatabase(t, true), object{}))
		drivers = append(drivers, l.startDriver(t, object{"endpoints": f.urls[:1], "timeout": 1}))
	}
	for _, c := range consumers {
		c.waitUntilCurrent(0)
	}
	for index := 1; index < len(f.urls); index++ {
		require.NoError(t, f.Pause(index))
	}
	for index, c := range consumers {
		drivers[index].expectError("outcome_unknown", request{Call: "put", Key: []byte("key")})
		drivers[index].expectError("unavailable", request{Call: "get_many", Keys: [][]byte{[]byte("key")}})
		c.waitUntil("every shard is stale", func() bool { return !c.status.IsCurrent && len(c.status.StaleShards) == shardCount })
	}
	for index := 1; index < len(f.urls); index++ {
		require.NoError(t, f.Resume(index))
	}
	for _, c := range consumers {
		c.waitUntilCurrent(0)
	}
}
