//go:build cluster

package rootdiffdriver

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

var (
	overloadNodeBinary      = flag.String("overload.node-binary", "", "executable of BenchmarkHTTPOverload's nodes")
	overloadDuration        = flag.Duration("overload.duration", 30*time.Second, "length of BenchmarkHTTPOverload's overload")
	overloadConnectionCount = flag.Int("overload.connections", 2048, "limit of BenchmarkHTTPOverload's connections to each node")
)

type httpWriteOutcome int

const (
	httpAcknowledged httpWriteOutcome = iota
	httpRefused
	httpUnknown
	// httpUnsent is a write for which no connection was available.
	httpUnsent
	httpOutcomeCount
)

type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

// httpWritePool is an HTTP/1.1 client of one node that takes a third of the CPU of net/http's.
type httpWritePool struct {
	address string

	mutex     sync.Mutex // Guards the fields below.
	idle      []*bufferedConnection
	usedCount int
}

// takeConnection returns nil if none is available until deadline.
func (p *httpWritePool) takeConnection(deadline time.Time) (connection *bufferedConnection) {
	p.mutex.Lock()
	isAvailable := p.usedCount < *overloadConnectionCount
	if isAvailable {
		p.usedCount++
	}
	if last := len(p.idle) - 1; last >= 0 {
		connection, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if connection != nil || !isAvailable {
		return connection
	}
	socket, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", p.address)
	if err != nil {
		p.releaseConnection(nil)
		return nil
	}
	return &bufferedConnection{socket, bufio.NewReaderSize(socket, 1024)}
}

// releaseConnection takes nil for a connection that has failed.
func (p *httpWritePool) releaseConnection(connection *bufferedConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedCount--; connection != nil {
		p.idle = append(p.idle, connection)
	}
}

// putValue writes 250 bytes that end with key.
func (p *httpWritePool) putValue(key string, timeout time.Duration) httpWriteOutcome {
	deadline := time.Now().Add(timeout)
	connection := p.takeConnection(deadline)
	if connection == nil {
		return httpUnsent
	}
	_ = connection.SetDeadline(deadline) // A closed connection fails the write.
	_, err := fmt.Fprintf(connection, "PUT /v1/kv/%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 250\r\n\r\n%250s", key, p.address, key)
	var (
		response *http.Response
		body     []byte
	)
	if err == nil {
		response, err = http.ReadResponse(connection.reader, nil)
	}
	if err == nil {
		body, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	if err != nil || response.Close {
		_ = connection.Close()
		connection = nil
	}
	p.releaseConnection(connection)
	switch {
	case err != nil || bytes.Contains(body, []byte(apierror.OutcomeUnknown)):
		return httpUnknown
	case response.StatusCode == http.StatusOK:
		return httpAcknowledged
	}
	return httpRefused
}

// httpLoad writes each key once.
type httpLoad struct {
	pools   []*httpWritePool
	lastKey atomic.Int64

	mutex sync.Mutex // Guards the fields below.
	// counts and latency are those of the current period.
	counts   [httpOutcomeCount]int
	latency  histogram.Histogram
	outcomes map[string]httpWriteOutcome
}

func (l *httpLoad) writeOnce(timeout time.Duration) {
	key, startedAt := fmt.Sprint(l.lastKey.Add(1)), time.Now()
	outcome := l.pools[rand.IntN(len(l.pools))].putValue(key, timeout)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[outcome]++
	if outcome != httpUnsent {
		l.outcomes[key] = outcome
	}
	if outcome == httpAcknowledged {
		l.latency.Record(time.Since(startedAt).Microseconds(), 1)
	}
}

// measurePeriod logs the outcomes of run, and returns its acknowledgements per second.
func (l *httpLoad) measurePeriod(b *testing.B, name string, run func(writes *sync.WaitGroup)) float64 {
	l.counts, l.latency = [httpOutcomeCount]int{}, histogram.Histogram{}
	var writes sync.WaitGroup
	startedAt := time.Now()
	run(&writes)
	writes.Wait()
	rate := float64(l.counts[httpAcknowledged]) / time.Since(startedAt).Seconds()
	b.Logf("%s: %.0f writes/s, p99 %.0f ms; %d refused, %d unknown, %d without a connection",
		name, rate, l.latency.Summarize().P99Ms, l.counts[httpRefused], l.counts[httpUnknown], l.counts[httpUnsent])
	return rate
}

func (l *httpLoad) offerRate(b *testing.B, name string, rate float64, duration, timeout time.Duration) float64 {
	return l.measurePeriod(b, name, func(writes *sync.WaitGroup) {
		for startedAt, count := time.Now(), 0; time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
			for dueCount := int(time.Since(startedAt).Seconds() * rate); count < dueCount; count++ {
				writes.Go(func() { l.writeOnce(timeout) })
			}
		}
	})
}

func (l *httpLoad) measureCapacity(b *testing.B) float64 {
	return l.measurePeriod(b, "1,024 callers", func(writes *sync.WaitGroup) {
		deadline := time.Now().Add(*overloadDuration / 3)
		for range 1024 {
			writes.Go(func() {
				for time.Now().Before(deadline) {
					l.writeOnce(time.Minute)
				}
			})
		}
	})
}

// verifyStore requires every acknowledged write, and no refused one.
func (l *httpLoad) verifyStore(b *testing.B, endpoints []string) {
	store, err := client.New(client.Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(b, err)
	defer store.Close()
	for record, err := range store.Scan(b.Context(), client.ScanOptions{}) {
		require.NoError(b, err)
		outcome, wasSent := l.outcomes[string(record.Key)]
		require.True(b, wasSent && outcome != httpRefused && bytes.Equal(bytes.TrimSpace(record.Value), record.Key), "key %q", record.Key)
		delete(l.outcomes, string(record.Key))
	}
	for key, outcome := range l.outcomes {
		require.NotEqual(b, httpAcknowledged, outcome, "key %q is missing", key)
	}
}

// BenchmarkHTTPOverload offers three times the capacity of single HTTP puts, between two periods at a third of it.
func BenchmarkHTTPOverload(b *testing.B) {
	for _, timeout := range []time.Duration{900 * time.Millisecond, time.Minute} {
		b.Run(fmt.Sprint("timeout=", timeout), func(b *testing.B) {
			cluster := clustertest.Start(b, localcluster.Config{Binary: *overloadNodeBinary, ShardCount: 64, Environment: singleCoreEnvironment})
			load := httpLoad{outcomes: map[string]httpWriteOutcome{}}
			for _, node := range cluster.Nodes() {
				load.pools = append(load.pools, &httpWritePool{address: node.HTTPAddress})
			}
			capacity := load.measureCapacity(b)
			require.Positive(b, capacity)
			load.offerRate(b, "before", capacity/3, *overloadDuration/6, timeout)
			rate := load.offerRate(b, "overload", 3*capacity, *overloadDuration, timeout)
			load.offerRate(b, "recovery", capacity/3, *overloadDuration/3, timeout)
			load.offerRate(b, "after", capacity/3, *overloadDuration/6, timeout)
			load.verifyStore(b, cluster.Endpoints())
			b.ReportMetric(100*rate/capacity, "%capacity")
		})
	}
}
