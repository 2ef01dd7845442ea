package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

const (
	parcelCount   = 2000
	trafficPeriod = 10 * time.Millisecond
)

var (
	// depots are the tags of the demo's keys, which have the form {depot}/parcels/ID.
	depots   = []string{"antwerp", "bremen", "felixstowe", "gdansk", "genoa", "hamburg", "le-havre", "piraeus", "rotterdam", "valencia"}
	statuses = []string{"announced", "received", "in-customs", "sorted", "loaded"}
)

type parcel struct {
	Status      string `json:"status"`
	Dock        int    `json:"dock"`
	Destination string `json:"destination"`
	WeightGrams int    `json:"weight_grams"`
	UpdatedAt   string `json:"updated_at"`
}

// traffic writes parcel updates and keeps its own record of what the store must hold.
type traffic struct {
	client            *client.Client
	random            *rand.Rand
	expected          map[string][]byte
	acknowledgedCount atomic.Int64
	firstFailure      atomic.Pointer[error]
}

func formatParcelPrefix(depot string) string { return "{" + depot + "}/parcels/" }

func (t *traffic) recordResult(_ client.WriteResult, err error) {
	if err != nil {
		t.firstFailure.CompareAndSwap(nil, &err)
		return
	}
	t.acknowledgedCount.Add(1)
}

func (t *traffic) writeParcel(ctx context.Context) error {
	index := t.random.IntN(parcelCount)
	key := fmt.Sprintf("%sFW%06d", formatParcelPrefix(depots[index%len(depots)]), index)
	if t.random.IntN(10) == 0 {
		delete(t.expected, key)
		return t.client.DeleteAsync(ctx, []byte(key), t.recordResult)
	}
	value, err := json.Marshal(parcel{
		Status: statuses[t.random.IntN(len(statuses))], Dock: 1 + t.random.IntN(12), Destination: depots[(index/len(depots))%len(depots)],
		WeightGrams: 200 + index*37%20000, UpdatedAt: time.Now().UTC().Format(time.RFC3339Nano),
	})
	if err != nil {
		return err
	}
	t.expected[key] = value
	return t.client.PutAsync(ctx, []byte(key), value, t.recordResult)
}

// writeFor writes at the given rate for duration, and waits for every acknowledgement.
func (t *traffic) writeFor(ctx context.Context, duration time.Duration, writesPerSecond int) error {
	ticker := time.NewTicker(trafficPeriod)
	defer ticker.Stop()
	for range duration / trafficPeriod {
		for range time.Duration(writesPerSecond) * trafficPeriod / time.Second {
			if err := t.writeParcel(ctx); err != nil {
				return err
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := t.client.Flush(ctx); err != nil {
		return err
	}
	if failure := t.firstFailure.Load(); failure != nil {
		return fmt.Errorf("a write failed: %w", *failure)
	}
	return nil
}
