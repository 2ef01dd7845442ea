//go:build ignore

// main.go loads one shard with the argument "load", and otherwise times a snapshot of it by several consumers.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const recordCount = 1_600_000

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// delayedSocket delays what it sends, which stands for the distance and for a node's cold reads.
type delayedSocket struct {
	net.Conn
	delay  time.Duration
	writes chan func()
}

func (s *delayedSocket) Write(data []byte) (int, error) {
	dueAt, copied := time.Now().Add(s.delay), bytes.Clone(data)
	s.writes <- func() {
		time.Sleep(time.Until(dueAt))
		_, _ = s.Conn.Write(copied)
	}
	return len(data), nil
}

// connectClient delays its requests by the environment variable REQUEST_DELAY, if that is set.
func connectClient() *client.Client {
	config := client.Config{Endpoints: []string{"127.0.0.1:7400"}, Timeout: time.Minute}
	if delay, err := time.ParseDuration(os.Getenv("REQUEST_DELAY")); err == nil {
		config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			writes := make(chan func(), 1024)
			go func() {
				for write := range writes {
					write()
				}
			}()
			return &delayedSocket{socket, delay, writes}, err
		})}
	}
	store, err := client.New(config)
	requireSuccess(err)
	return store
}

func loadRecords() {
	store, data := connectClient(), dataset.New(dataset.Config{Seed: 1, ShardCount: 1, DepotCount: 4})
	var writes sync.WaitGroup
	for number := range uint32(recordCount) {
		writes.Add(1)
		requireSuccess(store.PutAsync(context.Background(), data.AppendKey(nil, number), data.AppendValue(nil, number, 1), func(_ client.WriteResult, err error) {
			requireSuccess(err)
			writes.Done()
		}))
	}
	writes.Wait()
}

func readSnapshot() {
	requireSuccess(connectClient().Follow(context.Background(), client.FollowOptions{ReuseBytes: true}, func(_ context.Context, batch *client.Batch) error {
		for index := range batch.Changes {
			xxhash.Sum64(batch.Changes[index].Value)
		}
		if batch.Done {
			return client.StopFollow(nil)
		}
		return nil
	}))
}

func main() {
	if os.Args[1] == "load" {
		loadRecords()
		return
	}
	consumerCount, err := strconv.Atoi(os.Args[1])
	requireSuccess(err)
	var consumers sync.WaitGroup
	start := time.Now()
	for range consumerCount {
		consumers.Go(readSnapshot)
	}
	consumers.Wait()
	fmt.Printf("%.2f ", time.Since(start).Seconds())
}
