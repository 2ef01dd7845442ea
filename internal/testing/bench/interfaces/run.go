// Package interfaces times the same operations through the Go client, plain gRPC, HTTP and the
// command line, on a temporary cluster. docs/benchmarks.md describes the method.
package interfaces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	requestTimeout = time.Minute
	// columnsInterface is gRPC with use_columns, which only diffs and snapshots have.
	columnsInterface = "grpc-columns"
)

// Options sizes a run.
type Options struct {
	// Cluster must be temporary.
	Cluster localcluster.Config
	// RecordCount is the size of the large scan, diff and snapshot.
	RecordCount int
	// CallerCount is the number of callers in the concurrent cases.
	CallerCount int
	// CaseDuration is the time after which a case starts no further call.
	CaseDuration time.Duration
	// Operations selects cases; empty means all.
	Operations []string
}

// Row is the result of one case through one interface.
type Row struct {
	Operation      string  `json:"operation"`
	Input          string  `json:"input"`
	CallerCount    int     `json:"caller_count"`
	Interface      string  `json:"interface"`
	CallsPerSecond float64 `json:"calls_per_second"`
	histogram.Summary
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	if o.RecordCount < 1 || o.CallerCount < 2 || o.CaseDuration <= 0 {
		return fmt.Errorf("%d records, %d callers, duration %s: expected at least 1, at least 2, and a positive duration", o.RecordCount, o.CallerCount, o.CaseDuration)
	}
	return validateOperations(o.Operations, []string{"put", "get", "scan", "diff", "snapshot"})
}

func validateOperations(operations, known []string) error {
	for _, operation := range operations {
		if !slices.Contains(known, operation) {
			return fmt.Errorf("operation is %q, expected one of %q", operation, known)
		}
	}
	return nil
}

type namedCaller struct {
	name string
	caller
}

// openCallers returns every interface to node, the command line last.
func openCallers(store *client.Client, node localcluster.Node, callerCount int) (callers []namedCaller, closeCallers func(), err error) {
	connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, nil, err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: callerCount}
	callers = []namedCaller{
		{"client", clientCaller{store}},
		{"grpc", grpcCaller{rootdiffv1.NewStoreClient(connection), false}},
		{columnsInterface, grpcCaller{rootdiffv1.NewStoreClient(connection), true}},
		{"http", httpCaller{&http.Client{Transport: transport}, node.HTTPAddress}},
		{"cli", commandCaller{node.Argv[0], node.GRPCAddress, localcluster.GetEnvironment()}},
	}
	return callers, func() { transport.CloseIdleConnections(); _ = connection.Close() }, nil
}

// Run times every case. It fails at the first error or wrong answer.
func Run(ctx context.Context, options Options) (rows []Row, err error) {
	cluster, err := localcluster.Start(ctx, options.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Err(), cluster.Stop()) }()
	node := cluster.Nodes()[0]
	store, err := client.New(client.Config{Endpoints: []string{node.GRPCAddress}, Timeout: requestTimeout})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	callers, closeCallers, err := openCallers(store, node, options.CallerCount)
	if err != nil {
		return nil, err
	}
	defer closeCallers()
	cases, err := prepareCases(ctx, store, options)
	if err != nil {
		return nil, err
	}
	for _, test := range cases {
		if len(options.Operations) > 0 && !slices.Contains(options.Operations, test.operation) {
			continue
		}
		// One untimed call keeps the first interface from paying for the nodes' cold caches.
		if err := test.call(ctx, callers[0], 0); err != nil {
			return nil, fmt.Errorf("%s of %s: %w", test.operation, test.input, err)
		}
		for _, callerCount := range test.callerCounts {
			for _, c := range callers {
				if c.name == columnsInterface && test.operation != "diff" && test.operation != "snapshot" {
					continue
				}
				row := Row{Operation: test.operation, Input: test.input, CallerCount: callerCount, Interface: c.name}
				if err := row.measureCalls(ctx, test, c.caller, options.CaseDuration); err != nil {
					return nil, fmt.Errorf("%s of %s through %s with %d callers: %w", test.operation, test.input, c.name, callerCount, err)
				}
				rows = append(rows, row)
			}
		}
	}
	return rows, nil
}

// measureCalls runs closed loops, each of at least one call.
func (r *Row) measureCalls(ctx context.Context, test testCase, c caller, duration time.Duration) error {
	latencies := make([]histogram.Histogram, r.CallerCount)
	loops, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index := range latencies {
		loops.Go(func() error {
			for latencies[index].Count == 0 || time.Since(start) < duration {
				callStart := time.Now()
				if err := test.call(ctx, c, index); err != nil {
					return err
				}
				latencies[index].Record(time.Since(callStart).Microseconds(), 1)
			}
			return nil
		})
	}
	if err := loops.Wait(); err != nil {
		return err
	}
	var merged histogram.Histogram
	for index := range latencies {
		merged.Merge(&latencies[index])
	}
	r.CallsPerSecond, r.Summary = float64(merged.Count)/time.Since(start).Seconds(), merged.Summarize()
	return nil
}

// WriteText writes rows as a table.
func WriteText(destination io.Writer, rows []Row) error {
	output := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "OPERATION\tINPUT\tCALLERS\tINTERFACE\tCALLS\tCALLS/S\tP50 MS\tP99 MS\tMAX MS")
	for _, r := range rows {
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%d\t%.1f\t%.2f\t%.2f\t%.2f\n", r.Operation, r.Input, r.CallerCount, r.Interface, r.Count, r.CallsPerSecond, r.P50Ms, r.P99Ms, r.MaxMs)
	}
	return output.Flush()
}
