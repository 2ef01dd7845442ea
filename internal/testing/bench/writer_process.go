package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"time"
)

// A writer in the consumers' process would wait in the Go scheduler's queues during their garbage
// collections, and for seconds while they catch up. So the writerPool runs in a child process, which
// serves net/rpc on its standard input and output. Without Options.ChildArgv it serves a pipe in this process.

const (
	writerServiceName = "writers"
	// writerSetupVariable passes a childSetup, as JSON, to the child.
	writerSetupVariable = "BENCH_WRITER_SETUP"
)

type childSetup struct {
	Store   ClusterSpec
	Options Options
	Origin  time.Time
}

// newChildCommand returns a command that repeats this process's, and finds its childSetup in variable.
func newChildCommand(ctx context.Context, variable string, options Options, info StoreInfo, origin time.Time) (*exec.Cmd, error) {
	setup, err := json.Marshal(childSetup{ClusterSpec{Endpoints: info.Endpoints, ClientCertificate: info.ClientCertificate, Retention: info.Retention}, options, origin})
	command := exec.CommandContext(ctx, options.ChildArgv[0], options.ChildArgv[1:]...)
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), variable+"="+string(setup))
	return command, err
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// servePool serves connection until it is closed.
func servePool(ctx context.Context, runPlan plan, origin time.Time, store Store, connection io.ReadWriteCloser) error {
	defer connection.Close()
	pool, err := newWriterPool(ctx, runPlan, origin, store)
	defer pool.closeConnections()
	if err != nil {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName(writerServiceName, pool); err != nil {
		return err
	}
	server.ServeConn(connection)
	return nil
}

// serveWriters is the child.
func serveWriters(ctx context.Context, driver Driver, encodedSetup string) error {
	var setup childSetup
	if err := json.Unmarshal([]byte(encodedSetup), &setup); err != nil {
		return err
	}
	definition, err := findWorkload(setup.Options.Workload)
	if err != nil {
		return err
	}
	store, err := driver(ctx, setup.Store)
	if err != nil {
		return err
	}
	defer store.Close()
	runPlan, err := newPlan(definition, setup.Options, store.GetInfo())
	if err != nil {
		return err
	}
	origin := time.Now().Add(-time.Since(setup.Origin)) // This keeps the monotonic clock.
	return servePool(ctx, runPlan, origin, store, pipePair{os.Stdin, os.Stdout})
}

// startWriters starts a writerPool that runs until ctx ends, and aborts the run if it fails.
// waitForExit must be called after that.
func (r *run) startWriters(ctx context.Context) (waitForExit func(), err error) {
	var serve func() error
	if len(r.options.ChildArgv) == 0 {
		clientEnd, serverEnd := net.Pipe()
		r.writers = rpc.NewClient(clientEnd)
		serve = func() error { return servePool(ctx, r.plan, r.recorder.origin, r.store, serverEnd) }
	} else {
		command, setupErr := newChildCommand(ctx, writerSetupVariable, r.options, r.info, r.recorder.origin)
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(setupErr, inputErr, outputErr, command.Start()); err != nil {
			return nil, fmt.Errorf("starting the writer process: %w", err)
		}
		r.writers, serve = rpc.NewClient(pipePair{output, input}), command.Wait
	}
	context.AfterFunc(ctx, func() { _ = r.writers.Close() })
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		r.abort(errors.Join(errors.New("the writers have ended"), serve()))
	}()
	return func() { <-exited }, nil
}

// callWriters calls a method of the writerPool. It returns once the run has been aborted, at the latest.
func callWriters[Reply any](r *run, method string, argument any) (reply Reply, err error) {
	err = r.writers.Call(writerServiceName+"."+method, argument, &reply)
	return reply, err
}

// fetchWriterReport returns an empty report if the writers have ended, which has aborted the run.
func (r *run) fetchWriterReport() WriterReport {
	report, err := callWriters[WriterReport](r, "TakeReport", true)
	if err != nil {
		return WriterReport{}
	}
	totals := report
	totals.Outcomes = nil
	r.writerTotals.Store(&totals)
	return report
}

// readGeneratorCPUTime returns the CPU time of this process and the writers'.
func (r *run) readGeneratorCPUTime() time.Duration {
	r.recorder.collect()
	if len(r.options.ChildArgv) == 0 {
		return readProcessCPUTime()
	}
	return readProcessCPUTime() + r.writerTotals.Load().CPUTime
}

// writeRecords writes the initial records.
func (r *run) writeRecords() error {
	r.setStage("writing %d records", r.options.RecordCount)
	defer r.recordSeconds("load_seconds", time.Now())
	_, err := callWriters[bool](r, "WriteRecords", true)
	return err
}

// writeBacklog sends writeCount of the workload's writes without a schedule.
func (r *run) writeBacklog(writeCount int) error {
	if err := r.stopLoad(); err != nil {
		return err
	}
	r.setStage("sending %d writes", writeCount)
	_, err := callWriters[bool](r, "WriteBacklog", writeCount)
	return err
}

// switchLoad starts the scheduled load, or changes it without a pause. It runs until stopLoad.
func (r *run) switchLoad(request LoadRequest) (startUs int64, err error) {
	return callWriters[int64](r, "SwitchLoad", request)
}

// stopLoad ends the scheduled load, if any, and waits until all of its writes are acknowledged.
func (r *run) stopLoad() error {
	results, err := callWriters[[]LoadResult](r, "StopLoad", true)
	for _, result := range results {
		if result.Phase > 0 {
			phase := r.measurement.Phases[result.Phase-1]
			phase.GeneratorLag, phase.UnsentCount = result.Lag, result.UnsentCount
		}
	}
	return err
}
