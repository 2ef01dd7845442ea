//go:build ignore

// Command probe writes 100 small values a second, open-loop, and prints each write's Unix time and latency in milliseconds.
// On a machine of its own, it shows whether the nodes or the load machines delay a benchmark's writes.
//
// Usage: probe ENDPOINT CA_FILE TOKEN_FILE
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

const keyCount = 5000

func main() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: os.Args[1:2], TLSFiles: client.TLSFiles{Authority: os.Args[2]}, TokenFile: os.Args[3]})
	if err != nil {
		log.Fatal(err)
	}
	writeCount := 0
	for startTime := range time.Tick(10 * time.Millisecond) {
		writeCount++
		key := fmt.Appendf(nil, "bench/probe/%d.", writeCount%keyCount)
		go func() {
			_, err := store.Put(ctx, key, []byte(startTime.String()))
			fmt.Printf("%.2f %.1f %t\n", float64(startTime.UnixMilli())/1e3, time.Since(startTime).Seconds()*1e3, err == nil)
		}()
	}
}
