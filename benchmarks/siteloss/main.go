// Command siteloss measures what the loss of a site costs: the lost writes, the time without service, and the resnapshots.
// See ../README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

var (
	endpointsFlag = flag.String("endpoints", "", "plaintext nodes of both sites, in which you cause the fault; empty starts a local cluster")
	durationFlag  = flag.Duration("duration", 3*time.Minute, "with -endpoints: how long to write, unless SIGINT comes first")
	rateFlag      = flag.Int("rate", 0, "further writes per second, of 250 bytes each")
	recordsFlag   = flag.Int("records", 1_000_000, "number of keys for -rate")
	intervalFlag  = flag.Duration("interval", 100*time.Millisecond, "time between two probe writes on a shard")
	binaryFlag    = flag.String("binary", "rootdiff", "without -endpoints: the nodes' executable")
	shardsFlag    = flag.Int("shards", 512, "without -endpoints: number of shards")
	roundTripFlag = flag.Duration("round-trip", 80*time.Millisecond, "without -endpoints: between the sites")
	phaseFlag     = flag.Duration("phase", 20*time.Second, "without -endpoints: length of each steady phase")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := runLocalCluster
	if *endpointsFlag != "" {
		run = runExternalCluster
	}
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runExternalCluster(ctx context.Context) error {
	probe, err := startProbe(ctx, client.Config{Endpoints: strings.Split(*endpointsFlag, ",")})
	if err != nil {
		return err
	}
	log.Print("writing; cause the fault now")
	for deadline := time.Now().Add(*durationFlag); time.Now().Before(deadline) && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(5 * time.Second):
			log.Print(probe.takeLatencies())
		}
	}
	return probe.finish()
}
