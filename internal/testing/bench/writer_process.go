package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// A writer in the consumers' process would wait in the Go scheduler's queues during their garbage
// collections, and for seconds while they catch up. So some workloads send their scheduled writes from a
// child process. A generator's state depends only on its operation count, so the two processes take
// turns with equal generators and exchange the counts. The messages are gob values:
//
//	parent: writerSetup, and then for each load a loadRequest and the end time
//	child:  for each load, a loadReport once it has started, more periodically, and a final one

type writerSetup struct {
	Endpoints []string
	RunID     uint32
	// Rate differs from the command line's in a capacity search.
	Rate   float64
	Origin time.Time
}

type loadRequest struct {
	Phase           phaseIndex
	OperationCounts []uint64
}

// reportedWrites holds acknowledgements in columns, which gob encodes without reflection.
type reportedWrites struct {
	// UntilUs is a time up to which no acknowledgement is missing from this and earlier reports.
	UntilUs                     int64
	Generations                 []uint64
	ScheduledUs, AcknowledgedUs []int64
	Shards, Groups              []int
	ChangesState                []bool
}

type loadReport struct {
	StartUs int64
	Writes  reportedWrites
	// Outcome is set in the final report, which follows the last acknowledgement.
	Outcome *loadOutcome
}

type loadOutcome struct {
	Result                   loadResult
	OperationCounts          []uint64
	UncertainShards          []int
	Violations, FailedWrites problemList
}

// writerProcess is the parent's end.
type writerProcess struct {
	command *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// startWriterProcess starts a child that runs until ctx ends.
func (r *run) startWriterProcess(ctx context.Context) (*writerProcess, error) {
	argv := r.options.WriterArgv
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("starting the writer process: %w", err)
	}
	p := &writerProcess{command, gob.NewEncoder(input), gob.NewDecoder(output)}
	// If this fails, the child has exited, which the first load reports.
	_ = p.encoder.Encode(writerSetup{r.info.Endpoints, r.options.RunID, r.options.Rate, r.recorder.origin})
	return p, nil
}

// startLoad aborts the run if the child fails. Its stop also waits for the acknowledgements.
func (p *writerProcess) startLoad(r *run, phase phaseIndex) (startUs int64, stop func(endUs int64) loadResult) {
	var report loadReport
	err := p.encoder.Encode(loadRequest{phase, r.getOperationCounts()})
	if err == nil {
		err = p.decoder.Decode(&report)
	}
	startUs = report.StartUs
	var receiver sync.WaitGroup
	r.recorder.reportedUntilUs.Store(startUs)
	receiver.Go(func() {
		defer r.recorder.reportedUntilUs.Store(0)
		for err == nil && report.Outcome == nil {
			report = loadReport{}
			err = p.decoder.Decode(&report)
			r.recorder.addReportedWrites(&report.Writes, phase)
		}
		if err != nil {
			r.abort(fmt.Errorf("the writer process failed: %w", err))
		}
	})
	return startUs, func(endUs int64) loadResult {
		_ = p.encoder.Encode(endUs) // The receiver reports the child's exit.
		if receiver.Wait(); err != nil {
			return loadResult{}
		}
		outcome := report.Outcome
		r.skipOperations(outcome.OperationCounts)
		r.violations.addProblems(outcome.Violations)
		r.failedWrites.addProblems(outcome.FailedWrites)
		for _, shard := range outcome.UncertainShards {
			r.uncertainShards[shard].Store(true)
		}
		return outcome.Result
	}
}

func (r *run) getOperationCounts() (counts []uint64) {
	for _, w := range r.writers {
		counts = append(counts, w.generator.OperationCount)
	}
	return counts
}

// skipOperations advances the generators past the operations that the other process has sent.
func (r *run) skipOperations(counts []uint64) {
	var generators sync.WaitGroup
	for index, w := range r.writers {
		generators.Go(func() {
			for w.generator.OperationCount < counts[index] {
				w.generator.DrawOperation()
			}
		})
	}
	generators.Wait()
}

// serveWriters is the child. options must equal the parent's. It returns when input ends.
func serveWriters(ctx context.Context, options Options, driver Driver, input io.Reader, output io.Writer) error {
	definition, err := options.resolveDefaults()
	if err != nil {
		return err
	}
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var setup writerSetup
	if err := decoder.Decode(&setup); err != nil {
		return err
	}
	store, err := driver(ctx, ClusterSpec{Endpoints: setup.Endpoints})
	if err != nil {
		return err
	}
	defer store.Close()
	options.RunID, options.Rate = setup.RunID, setup.Rate
	r := newRun(options, store)
	defer r.closeWriters()
	if err := r.prepareWriters(definition); err != nil {
		return err
	}
	r.recorder.origin = time.Now().Add(-time.Since(setup.Origin)) // This keeps the monotonic clock.
	for {
		if err := r.serveLoad(ctx, decoder, encoder); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *run) serveLoad(ctx context.Context, decoder *gob.Decoder, encoder *gob.Encoder) error {
	var request loadRequest
	if err := decoder.Decode(&request); err != nil {
		return err
	}
	r.skipOperations(request.OperationCounts)
	cpuTime := readProcessCPUTime()
	startUs, stop := r.startLocalLoad(ctx, request.Phase)
	if err := encoder.Encode(loadReport{StartUs: startUs}); err != nil {
		return err
	}
	reportContext, stopReports := context.WithCancel(ctx)
	defer stopReports()
	var reporter sync.WaitGroup
	reporter.Go(func() {
		// An error recurs in the final report.
		repeatUntilDone(reportContext, collectInterval, func() { _ = encoder.Encode(loadReport{Writes: r.recorder.takeReportedWrites()}) })
	})
	var endUs int64
	if err := decoder.Decode(&endUs); err != nil {
		return err
	}
	outcome := &loadOutcome{Result: stop(endUs), OperationCounts: r.getOperationCounts()}
	if err := r.flushWriters(ctx); err != nil {
		return err
	}
	stopReports()
	reporter.Wait()
	outcome.Result.ChildCPUTime = readProcessCPUTime() - cpuTime
	outcome.Violations, outcome.FailedWrites = r.violations.takeProblems(), r.failedWrites.takeProblems()
	for shard := range r.uncertainShards {
		if r.uncertainShards[shard].Load() {
			outcome.UncertainShards = append(outcome.UncertainShards, shard)
		}
	}
	return encoder.Encode(loadReport{Writes: r.recorder.takeReportedWrites(), Outcome: outcome})
}

func (r *recorder) takeReportedWrites() reportedWrites {
	writes := reportedWrites{UntilUs: r.getTimeUs()}
	for shard := range r.acknowledgements {
		for _, write := range r.acknowledgements[shard].takeAll() {
			writes.Generations, writes.ChangesState = append(writes.Generations, write.generation), append(writes.ChangesState, write.changesState)
			writes.ScheduledUs, writes.AcknowledgedUs = append(writes.ScheduledUs, write.scheduledUs), append(writes.AcknowledgedUs, write.acknowledgedUs)
			writes.Shards, writes.Groups = append(writes.Shards, shard), append(writes.Groups, int(write.group))
		}
	}
	return writes
}

func (r *recorder) addReportedWrites(writes *reportedWrites, phase phaseIndex) {
	for index, shard := range writes.Shards {
		r.acknowledgements[shard].push(acknowledgement{
			writes.Generations[index], writes.ScheduledUs[index], writes.AcknowledgedUs[index], dataset.Group(writes.Groups[index]), phase, writes.ChangesState[index],
		})
	}
	r.reportedUntilUs.Store(writes.UntilUs)
}
