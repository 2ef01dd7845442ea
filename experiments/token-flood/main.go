//go:build ignore

// Command token-flood measures the write latency of a light token, alone and beside a token at full speed, on three local nodes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

var (
	binary      = flag.String("binary", "rootdiff", "executable of the nodes")
	shardCount  = flag.Int("shards", 64, "number of shards")
	clientCount = flag.Int("clients", 1, "clients of the heavy token")
	callerCount = flag.Int("callers", 0, "synchronous callers of each such client; 0 uses PutAsync")
	keyCount    = flag.Int("keys", 1000, "keys of the light token")
	duration    = flag.Duration("duration", 5*time.Second, "length of each phase")
)

func check[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	ctx := context.Background()
	cluster := check(localcluster.Start(ctx, localcluster.Config{
		Binary: *binary, Temporary: true, NodeCount: 3, ShardCount: *shardCount, TLS: true, ExtraArguments: []string{"--memory-limit=1GiB"},
	}))
	defer cluster.Stop()
	files := cluster.GetAdministratorFiles()
	createClients := func(name string, count int) (clients []*client.Client) {
		token := check(exec.Command(*binary, "token", "create", name, "--rights", "write", "--endpoints", cluster.Endpoints()[0],
			"--cacert", files.Authority, "--cert", files.Certificate, "--key", files.Key).Output())
		for range count {
			config := client.Config{Endpoints: cluster.Endpoints(), TLS: check(certificate.Files{Authority: files.Authority}.Load()), Token: strings.TrimSpace(string(token))}
			clients = append(clients, check(client.New(config)))
		}
		return clients
	}
	light, heavy := createClients("light", 1)[0], createClients("heavy", *clientCount)
	var heavyCount, failedCount atomic.Int64
	measurePhase := func(name string, hasLight bool) {
		var latencies []time.Duration
		start, firstCount := time.Now(), heavyCount.Load()
		for index := 0; time.Since(start) < *duration; index++ {
			time.Sleep(10 * time.Millisecond)
			if sentAt := time.Now(); hasLight {
				check(light.Put(ctx, fmt.Append(nil, "light/", index%*keyCount), fmt.Append(nil, sentAt)))
				latencies = append(latencies, time.Since(sentAt))
			}
		}
		fmt.Printf("%s: heavy %.0f/s", name, float64(heavyCount.Load()-firstCount)/time.Since(start).Seconds())
		if slices.Sort(latencies); hasLight {
			fmt.Printf(", light p50 %.1f p99 %.1f ms", latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)*99/100].Seconds()*1000)
		}
		fmt.Print("; ")
	}
	measurePhase("light alone", true)
	data := dataset.New(dataset.Config{ShardCount: uint32(*shardCount), DepotCount: 1000})
	var isStopped atomic.Bool
	var flooders sync.WaitGroup
	var nextNumber atomic.Uint32
	countWrite := func(_ client.WriteResult, err error) {
		if heavyCount.Add(1); err != nil {
			failedCount.Add(1)
		}
	}
	for _, store := range heavy {
		for range max(*callerCount, 1) {
			flooders.Go(func() {
				for key, value := []byte(nil), []byte(nil); !isStopped.Load(); {
					number := nextNumber.Add(1)
					key, value = data.AppendKey(key[:0], number%1_000_000), data.AppendValue(value[:0], number, 1)
					if *callerCount > 0 {
						countWrite(store.Put(ctx, key, value))
					} else if err := store.PutAsync(ctx, key, value, countWrite); err != nil {
						failedCount.Add(1)
					}
				}
			})
		}
	}
	measurePhase("both", true)
	time.Sleep(3 * time.Second)
	measurePhase("heavy alone", false)
	isStopped.Store(true)
	flooders.Wait()
	fmt.Println(failedCount.Load(), "failed")
}
