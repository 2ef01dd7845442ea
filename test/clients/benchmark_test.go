//go:build clients

package clients

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const valueTemplate = `{"status":"in-customs","depot":"rotterdam","dock":17,"destination":"Oslo","weight_grams":%d,` +
	`"updated_at":"2027-01-10T08:00:00Z","scanner":"RTM-0042","route":["HAM","RTM","OSL"]}`

// BenchmarkRates gives one process of each language three alternating turns on a cluster of three nodes, with new keys in each.
// Run it with -benchtime 1x.
func BenchmarkRates(b *testing.B) {
	const recordCount = 500_000
	for _, shardCount := range []int{16, 512} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			f := startFixture(b, localcluster.Config{ShardCount: shardCount, MaxRSSBytes: 4 << 30, ExtraArguments: []string{"--memory-limit", "2GiB"}})
			measureGoRate(b, f.store, "writer", "initial/", 2*recordCount)
			for round := range 3 {
				for _, l := range append([]language{{name: "go"}}, languages...) {
					b.Run(l.name, func(b *testing.B) {
						prefix := fmt.Sprintf("%.1s%d/parcels/", l.name, round)
						measure := func(mode string, recordCount int) int { return measureGoRate(b, f.store, mode, prefix, recordCount) }
						if l.name != "go" {
							d := l.startDriver(b, object{"endpoints": f.urls})
							d.call(request{Call: "count", Key: []byte(prefix)}, nil)
							measure = func(mode string, recordCount int) (actual int) {
								d.call(request{Call: "measure", Options: object{"mode": mode, "prefix": prefix, "record_count": recordCount, "value_template": valueTemplate}}, &actual)
								return actual
							}
						}
						for index, mode := range []string{"concurrent_puts", "writer", "get_many", "snapshot"} {
							startedAt, expected := time.Now(), recordCount/[]int{25, 1, 5, 1}[index]
							require.Equal(b, expected, measure(mode, expected))
							b.ReportMetric(float64(expected)/time.Since(startedAt).Seconds(), mode+"/s")
						}
					})
				}
			}
		})
	}
}

// measureGoRate is the function of that name in the drivers.
func measureGoRate(b *testing.B, store *client.Client, mode, prefix string, recordCount int) (actual int) {
	ctx, formatKey := b.Context(), func(index int) []byte { return fmt.Append(nil, prefix, uint32(index)*2654435761) }
	switch mode {
	case "writer":
		var value []byte
		for index := range recordCount {
			value = fmt.Appendf(value[:0], valueTemplate, index)
			if err := store.PutAsync(ctx, formatKey(index), value, nil); err != nil {
				b.Fatal(err)
			}
		}
		require.NoError(b, store.Flush(ctx))
	case "concurrent_puts":
		var writers sync.WaitGroup
		for first := range 256 {
			writers.Go(func() {
				for index := first; index < recordCount; index += 256 {
					_, err := store.Put(ctx, formatKey(index), fmt.Appendf(nil, valueTemplate, index))
					assert.NoError(b, err)
				}
			})
		}
		writers.Wait()
	case "get_many":
		keys := make([][]byte, recordCount)
		for index := range keys {
			keys[index] = formatKey(index)
		}
		require.NoError(b, store.GetEach(ctx, keys, func(_ int, record client.OptionalRecord) error {
			if record.Found {
				actual++
			}
			return nil
		}))
		return actual
	default:
		_ = store.Follow(ctx, client.FollowOptions{Prefixes: [][]byte{[]byte(prefix)}, ReuseBytes: true}, func(_ context.Context, batch *client.Batch) error {
			if actual += len(batch.Changes); actual >= recordCount {
				return client.StopFollow(io.EOF)
			}
			return nil
		})
		return actual
	}
	return recordCount
}
