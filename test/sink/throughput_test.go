//go:build postgres && linux

package sink

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/pgsink"
)

// measureCPUTime sums the server and its processes, including those that have ended.
func (d *database) measureCPUTime() time.Duration {
	processes, err := procfs.AllProcs()
	require.NoError(d.t, err)
	var tickCount int
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && (stat.PID == d.server.Process.Pid || stat.PPID == d.server.Process.Pid) {
			tickCount += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(tickCount) * 10 * time.Millisecond
}

// BenchmarkSink times a snapshot and a diff that updates every record, beside COPY of the same records over as many connections.
func BenchmarkSink(b *testing.B) {
	const recordCount, connectionCount = 1_000_000, pgsink.DefaultConnectionCount
	f := &fixture{database: startDatabase(b)}
	f.replaceCluster(localcluster.Config{NodeCount: 1, ShardCount: 512})
	// Unlike the table that the sink would create, it has the database's collation.
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value text NOT NULL)`)
	random := rand.NewChaCha8([32]byte{})
	var rows [][]any
	writeRecords := func() {
		rows = nil
		for index := range recordCount {
			data := make([]byte, 140)
			_, _ = random.Read(data)
			key, value := fmt.Sprintf("parcels/%012d", index), hex.EncodeToString(data)
			rows = append(rows, []any{key, value})
			require.NoError(b, f.store.PutAsync(b.Context(), []byte(key), []byte(value), nil))
		}
		require.NoError(b, f.store.Flush(b.Context()))
	}
	var sinkCPUTime time.Duration
	measureCPUTimes := func() map[string]time.Duration {
		usage, err := f.cluster.GetUsage(0)
		require.NoError(b, err)
		return map[string]time.Duration{"database": f.measureCPUTime(), "node": usage.CPUTime, "sink": sinkCPUTime}
	}
	reportRate := func(phase string, run func()) {
		f.execute("CHECKPOINT")
		startedAt, initialTimes := time.Now(), measureCPUTimes()
		run()
		b.ReportMetric(recordCount/time.Since(startedAt).Seconds(), phase+"-rows/s")
		for process, cpuTime := range measureCPUTimes() {
			b.ReportMetric(float64((cpuTime-initialTimes[process]).Microseconds())/recordCount, phase+"-"+process+"-µs/row")
		}
	}
	runSink := func() {
		shards, err := f.store.ListShards(b.Context())
		require.NoError(b, err)
		sink := f.startSink("--table", "parcels")
		require.Eventually(b, func() bool {
			cursors := f.queryMap(`SELECT shard::text, cursor FROM parcels_rootdiff_cursors`)
			for index, shard := range shards {
				stored, err := client.ParseCursor(client.Cursor(cursors[strconv.Itoa(index)]))
				if err != nil || stored.Root != shard.Root {
					return false
				}
			}
			return true
		}, 3*convergenceTimeout, 100*time.Millisecond)
		sink.stop(b)
		sinkCPUTime += sink.ProcessState.UserTime() + sink.ProcessState.SystemTime()
	}
	writeRecords()
	reportRate("snapshot", runSink)
	writeRecords()
	reportRate("update", runSink)

	// A consumer gets the records shard by shard, so their keys are not in order.
	rand.New(random).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	f.execute(`CREATE TABLE copied (LIKE parcels INCLUDING ALL)`)
	reportRate("copy", func() {
		var group errgroup.Group
		for index := range connectionCount {
			group.Go(func() error {
				connection, err := pgx.Connect(b.Context(), f.dsn)
				if err != nil {
					return err
				}
				defer connection.Close(b.Context())
				part := rows[index*recordCount/connectionCount : (index+1)*recordCount/connectionCount]
				_, err = connection.CopyFrom(b.Context(), pgx.Identifier{"copied"}, []string{"key", "value"}, pgx.CopyFromRows(part))
				return err
			})
		}
		require.NoError(b, group.Wait())
	})
	require.Equal(b, map[string]string{}, f.queryMap(`SELECT key, '' FROM parcels FULL JOIN copied USING (key) WHERE parcels.value IS DISTINCT FROM copied.value`))
}
