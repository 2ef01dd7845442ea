//go:build ignore

// Command writer records deliveries and overwrites keys until SIGTERM, and prints the outcome of each write as a JSON line.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

func main() {
	store, err := client.New(client.Config{
		Endpoints: strings.Split(os.Getenv("ROOTDIFF_ENDPOINTS"), ","), Token: os.Getenv("ROOTDIFF_TOKEN"),
		TLSFiles: client.TLSFiles{Authority: os.Getenv("ROOTDIFF_CACERT")}, Timeout: 5 * time.Second,
	})
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var workers sync.WaitGroup
	for worker := range 16 {
		workers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				writeDelivery(store, fmt.Sprintf("p%d-%d-%d", os.Getpid(), worker, sequence))
				time.Sleep(80 * time.Millisecond)
			}
		})
	}
	workers.Wait()
}

func writeDelivery(store *client.Client, parcel string) {
	ctx, start := context.Background(), time.Now()
	result, err := store.Batch(ctx, []client.Operation{
		{Kind: client.OperationPut, Key: []byte("deliveries/{" + parcel + "}"), Condition: client.ConditionAbsent,
			Value: fmt.Appendf(nil, `{"parcel_id":%q,"customer":"acme","amount_cents":7}`, parcel)},
		{Kind: client.OperationPut, Key: []byte("parcels/{" + parcel + "}/status"), Value: []byte("delivered")},
	})
	outcome := "acknowledged"
	if errors.Is(err, client.ErrOutcomeUnknown) {
		outcome = "unknown"
	} else if errors.Is(err, client.ErrConditionFailed) {
		outcome = "condition_failed"
	} else if err != nil {
		outcome = "failed"
	}
	line, _ := json.Marshal(map[string]any{"parcel": parcel, "outcome": outcome, "error": fmt.Sprint(err), "shard": result.Shard,
		"position": []uint64{result.Position.Epoch, result.Position.Generation},
		"start":    float64(start.UnixMicro()) / 1e6, "end": float64(time.Now().UnixMicro()) / 1e6})
	fmt.Println(string(line))
	if key := fmt.Appendf(nil, "state/%d", rand.IntN(300)); rand.IntN(4) == 0 {
		_, _ = store.Delete(ctx, key)
	} else {
		_, _ = store.Put(ctx, key, []byte(parcel))
	}
}
