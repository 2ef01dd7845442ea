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
	// A parcel has the key parcels/{ID}, and docks/DEPOT/{ID} in its depot. One batch moves both.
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
	client   *client.Client
	random   *rand.Rand
	expected map[string][]byte
	// depots has the depot of each parcel, or "".
	depots            [parcelCount]string
	acknowledgedCount atomic.Int64
	firstFailure      atomic.Pointer[error]
}

func formatDockPrefix(depot string) string { return "docks/" + depot + "/" }

func (t *traffic) recordResult(_ client.WriteResult, err error) {
	if err != nil {
		t.firstFailure.CompareAndSwap(nil, &err)
		return
	}
	t.acknowledgedCount.Add(1)
}

// writeParcel updates a parcel. Of ten writes, one removes it, and one moves it to another depot.
func (t *traffic) writeParcel(ctx context.Context) error {
	index := t.random.IntN(parcelCount)
	tag, previousDepot, depot := fmt.Sprintf("{FW%06d}", index), t.depots[index], t.depots[index]
	if choice := t.random.IntN(10); choice == 0 {
		depot = ""
	} else if choice == 1 || depot == "" {
		depot = depots[t.random.IntN(len(depots))]
	}
	value, err := json.Marshal(parcel{
		Status: statuses[t.random.IntN(len(statuses))], Dock: 1 + t.random.IntN(12), Destination: depots[(index/len(depots))%len(depots)],
		WeightGrams: 200 + index*37%20000, UpdatedAt: time.Now().UTC().Format(time.RFC3339Nano),
	})
	if err != nil {
		return err
	}
	var operations []client.Operation
	putKey := func(key string) {
		t.expected[key], operations = value, append(operations, client.Operation{Kind: client.OperationPut, Key: []byte(key), Value: value})
	}
	deleteKey := func(key string) {
		delete(t.expected, key)
		operations = append(operations, client.Operation{Kind: client.OperationDelete, Key: []byte(key)})
	}
	if previousDepot != "" && previousDepot != depot {
		deleteKey(formatDockPrefix(previousDepot) + tag)
	}
	if t.depots[index] = depot; depot == "" {
		deleteKey("parcels/" + tag)
	} else {
		putKey("parcels/" + tag)
		putKey(formatDockPrefix(depot) + tag)
	}
	return t.client.BatchAsync(ctx, operations, t.recordResult)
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
