// Command logreplay times a consumer that catches up on one shard by replaying a log of the writes that it
// missed. The writes are those that age a shard in rootdiff's real-size workload. Its "serve" subcommand is
// the log's server, which runs as a process of its own.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/fourwinds-freight/rootdiff/internal/base/bytesize"
)

const serveSubcommand = "serve"

// logSystem is a log with a server.
type logSystem interface {
	// serve runs the server, with its files in directory, until the process is killed.
	serve(directory, address string) error
	// appendRecords stores records, whose bytes are reused. The server is running.
	appendRecords(ctx context.Context, directory, address string, records iter.Seq[[]byte]) error
	// replayRecords connects, and calls apply with each of the recordCount records in order.
	replayRecords(ctx context.Context, address string, recordCount int, apply func(record []byte)) error
}

var systems = map[string]logSystem{"nats": natsLog{}, "plain": plainLog{}}

type config struct {
	system, keys, workDirectory string
	hours, scale                float64
	repeatCount                 int
	maxServerMemory             bytesize.Size
}

// result is the command's output. The slices have an element for each replay.
type result struct {
	System           string    `json:"system"`
	Keys             string    `json:"keys"`
	Hours            float64   `json:"hours"`
	WriteCount       int       `json:"write_count"`
	CatchUpSeconds   []float64 `json:"catch_up_seconds"`
	ServerCPUSeconds []float64 `json:"server_cpu_seconds"`
}

func parseFlags(arguments []string) (config, error) {
	c := config{maxServerMemory: 8 << 30}
	flags := pflag.NewFlagSet("logreplay nats|plain", pflag.ContinueOnError)
	flags.StringVar(&c.keys, "keys", "uniform", "choice of keys: uniform or zipf")
	flags.StringVar(&c.workDirectory, "work-dir", "", "parent of the log's directory (default: the system's temporary directory)")
	flags.Float64Var(&c.hours, "hours", 1, "length of the outage")
	flags.Float64Var(&c.scale, "scale", 1, "multiplies the records and the writes")
	flags.IntVar(&c.repeatCount, "repeats", 3, "number of replays")
	flags.Var(&c.maxServerMemory, "max-server-memory", "kill the server, and fail, if its resident memory exceeds this")
	if err := flags.Parse(arguments); err != nil {
		return c, err
	}
	c.system = flags.Arg(0)
	switch {
	case flags.NArg() != 1 || systems[c.system] == nil:
		return c, fmt.Errorf("the arguments are %q, expected nats or plain", flags.Args())
	case c.keys != "uniform" && c.keys != "zipf":
		return c, fmt.Errorf("--keys is %q, expected uniform or zipf", c.keys)
	case !(c.hours >= 0.01 && c.hours <= 100 && c.scale >= 0.001 && c.scale <= 10):
		return c, fmt.Errorf("--hours and --scale are %g and %g, expected 0.01 to 100 and 0.001 to 10", c.hours, c.scale)
	}
	return c, nil
}

// measureReplays fills a temporary log, and replays it from the server's page cache.
func measureReplays(ctx context.Context, c config) (measured result, err error) {
	directory, err := os.MkdirTemp(c.workDirectory, "logreplay-")
	if err != nil {
		return measured, err
	}
	defer os.RemoveAll(directory)
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer func() {
		if err != nil {
			err = errors.Join(context.Cause(ctx), err)
		}
	}()
	server, address, err := startServer(ctx, c, directory, abort)
	if err != nil {
		return measured, err
	}
	defer server.Kill()

	var expected logDigest
	system := systems[c.system]
	if err := system.appendRecords(ctx, directory, address, generateRecords(c, &expected)); err != nil {
		return measured, err
	}
	measured = result{System: c.system, Keys: c.keys, Hours: c.hours, WriteCount: expected.recordCount}
	for range c.repeatCount {
		var actual logDigest
		before, beforeErr := server.ReadUsage()
		start := time.Now()
		if err := system.replayRecords(ctx, address, expected.recordCount, actual.addRecord); err != nil {
			return measured, err
		}
		measured.CatchUpSeconds = append(measured.CatchUpSeconds, time.Since(start).Seconds())
		after, afterErr := server.ReadUsage()
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return measured, err
		}
		measured.ServerCPUSeconds = append(measured.ServerCPUSeconds, (after.CPUTime - before.CPUTime).Seconds())
		if actual != expected {
			return measured, fmt.Errorf("the replay is wrong: expected %+v, actual %+v", expected, actual)
		}
	}
	return measured, nil
}

func runCommandLine(arguments []string) error {
	if len(arguments) == 4 && arguments[0] == serveSubcommand {
		return systems[arguments[1]].serve(arguments[2], arguments[3])
	}
	c, err := parseFlags(arguments)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	measured, err := measureReplays(ctx, c)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func main() {
	if err := runCommandLine(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "logreplay:", err)
		os.Exit(1)
	}
}
