package interfaces

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	// changedFraction is the share of a real-size shard's keys that an hour changes.
	changedFraction = 0.41
	loaderCount     = 4
)

// BulkOperations lists what RunBulk can time.
var BulkOperations = []string{"diff", "snapshot", "scan", "follow", "export", "backup", "reconcile"}

// BulkOptions sizes RunBulk.
type BulkOptions struct {
	// Cluster must be temporary.
	Cluster                  localcluster.Config
	RecordCount, RepeatCount int
	Incompressible           bool
	// SettleTime lies between the writes and the first case, for the nodes' merges.
	SettleTime time.Duration
	// Operations selects from BulkOperations; empty means all.
	Operations []string
}

// Validate returns an error that names the first invalid option.
func (o *BulkOptions) Validate() error {
	if o.RecordCount < 1 || o.RepeatCount < 1 {
		return fmt.Errorf("%d records and %d repeats: expected at least 1 of each", o.RecordCount, o.RepeatCount)
	}
	return validateOperations(o.Operations, BulkOperations)
}

// BulkRow is the result of one operation through one interface.
type BulkRow struct {
	Operation string    `json:"operation"`
	Interface string    `json:"interface"`
	KeyCount  int       `json:"key_count"`
	Seconds   []float64 `json:"seconds"`
	// NodeCPUUsPerKey covers all nodes, and ClientBytes the traffic of the Go client in both directions.
	NodeCPUUsPerKey float64 `json:"node_cpu_us_per_key"`
	ClientBytes     int64   `json:"client_bytes"`
}

type bulkRun struct {
	BulkOptions
	cluster *localcluster.Cluster
	store   *client.Client
	data    *dataset.Dataset
	// versions has the current version of each record.
	versions  []uint32
	byteCount atomic.Int64
	rows      []BulkRow
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	c.byteCount.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

// RunBulk times the long reads of one shard of the workloads' records through every interface.
func RunBulk(ctx context.Context, options BulkOptions) (_ []BulkRow, err error) {
	r := &bulkRun{BulkOptions: options, versions: make([]uint32, options.RecordCount),
		data: dataset.New(dataset.Config{Seed: 1, ShardCount: 1, DepotCount: 1, Incompressible: options.Incompressible})}
	options.Cluster.ShardCount = 1
	r.cluster, err = localcluster.Start(ctx, options.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Err(), r.cluster.Stop()) }()
	r.store, err = client.New(client.Config{Endpoints: r.cluster.Endpoints(), Timeout: requestTimeout, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countingConnection{connection, &r.byteCount}, err
	}})
	if err != nil {
		return nil, err
	}
	defer r.store.Close()
	callers, closeCallers, err := openCallers(r.store, r.cluster.Nodes()[0], 1)
	if err != nil {
		return nil, err
	}
	defer closeCallers()
	from, changeCount, err := r.writeRecords(ctx)
	if err != nil {
		return nil, err
	}
	time.Sleep(r.SettleTime)
	for _, c := range callers {
		err := errors.Join(
			r.measureCalls("diff", c.name, changeCount, func() (int, error) { return c.readDiff(ctx, diffSelection{from: from}) }),
			r.measureCalls("snapshot", c.name, r.RecordCount, func() (int, error) { return c.readDiff(ctx, diffSelection{}) }),
			r.measureCalls("follow", c.name, r.RecordCount, func() (int, error) { return c.followSnapshot(ctx) }))
		if err == nil && c.name != columnsInterface {
			err = r.measureCalls("scan", c.name, r.RecordCount, func() (int, error) { return c.scanRecords(ctx, "") })
		}
		if err != nil {
			return nil, err
		}
	}
	command := callers[len(callers)-1].caller.(commandCaller)
	err = errors.Join(r.measureFileCommand(ctx, command, "export"), r.measureFileCommand(ctx, command, "backup", "create"))
	if err == nil {
		err = r.measureReconciliation(ctx)
	}
	slices.SortStableFunc(r.rows, func(a, b BulkRow) int {
		return slices.Index(BulkOperations, a.Operation) - slices.Index(BulkOperations, b.Operation)
	})
	return r.rows, err
}

// writeRecords loads the shard in random key order, and then changes changeCount records after the cursor from.
func (r *bulkRun) writeRecords(ctx context.Context) (from client.Cursor, changeCount int, err error) {
	writeVersion := func(version uint32) error {
		var loaders errgroup.Group
		for loader := range loaderCount {
			loaders.Go(func() (err error) {
				var key, value []byte
				for number := loader; number < r.RecordCount && err == nil; number += loaderCount {
					if version == 0 || r.versions[number] == version {
						key, value = r.data.AppendKey(key[:0], uint32(number)), r.data.AppendValue(value[:0], uint32(number), version)
						err = r.store.PutAsync(ctx, key, value, nil)
					}
				}
				return err
			})
		}
		return errors.Join(loaders.Wait(), r.store.Flush(ctx))
	}
	if err := writeVersion(0); err != nil {
		return "", 0, err
	}
	roots, err := r.store.ListShards(ctx)
	if err != nil {
		return "", 0, err
	}
	random := rand.New(rand.NewPCG(1, 0))
	for number := range r.versions {
		if random.Float64() < changedFraction {
			r.versions[number] = 1
			changeCount++
		}
	}
	return roots[0].Cursor, changeCount, writeVersion(1)
}

func (r *bulkRun) isSelected(operation string) bool {
	return len(r.Operations) == 0 || slices.Contains(r.Operations, operation)
}

func (r *bulkRun) sumNodeCPUTime() (total time.Duration) {
	for index := range r.cluster.Nodes() {
		usage, _ := r.cluster.GetUsage(index) // It is 0 without /proc.
		total += usage.CPUTime
	}
	return total
}

// measureCalls adds a row, unless the operation is not selected. call must return keyCount.
func (r *bulkRun) measureCalls(operation, interfaceName string, keyCount int, call func() (int, error)) error {
	if !r.isSelected(operation) {
		return nil
	}
	row, cpuTime, byteCount := BulkRow{Operation: operation, Interface: interfaceName, KeyCount: keyCount}, r.sumNodeCPUTime(), r.byteCount.Load()
	for range r.RepeatCount {
		start := time.Now()
		actualCount, err := call()
		if err == nil && actualCount != keyCount {
			err = fmt.Errorf("expected %d keys, actual %d", keyCount, actualCount)
		}
		if err != nil {
			return fmt.Errorf("%s through %s: %w", operation, interfaceName, err)
		}
		row.Seconds = append(row.Seconds, time.Since(start).Seconds())
	}
	row.NodeCPUUsPerKey = float64((r.sumNodeCPUTime() - cpuTime).Microseconds()) / float64(r.RepeatCount*max(keyCount, 1))
	row.ClientBytes = (r.byteCount.Load() - byteCount) / int64(r.RepeatCount)
	r.rows = append(r.rows, row)
	return nil
}

// measureFileCommand times a command that writes all records to the path that follows its arguments.
func (r *bulkRun) measureFileCommand(ctx context.Context, command commandCaller, arguments ...string) error {
	return r.measureCalls(arguments[0], "cli", r.RecordCount, func() (recordCount int, err error) {
		path := filepath.Join(r.cluster.Directory(), "output.jsonl")
		var summary struct {
			RecordCount int `json:"record_count"`
		}
		err = command.runCommand(ctx, nil, func(output io.Reader) error { return json.NewDecoder(output).Decode(&summary) }, append(arguments, path, "-o", "json")...)
		return summary.RecordCount, errors.Join(err, os.RemoveAll(path))
	})
}

// WriteBulkText writes rows as a table.
func WriteBulkText(destination io.Writer, rows []BulkRow) error {
	output := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "OPERATION\tINTERFACE\tKEYS\tSECONDS\tNODE US/KEY\tCLIENT MB")
	for _, r := range rows {
		fmt.Fprintf(output, "%s\t%s\t%d\t%.2f\t%.2f\t%.1f\n", r.Operation, r.Interface, r.KeyCount, r.Seconds, r.NodeCPUUsPerKey, float64(r.ClientBytes)/1e6)
	}
	return output.Flush()
}
