package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// The consumers of a large peak need more descriptors than one process may have. The run then starts workers as child
// processes, and merges their results.

const (
	// workerSetupVariable passes a childSetup, as JSON, to a worker.
	workerSetupVariable = "BENCH_WORKER_SETUP"
	// maxSocketsPerConsumer is an estimate for a large cluster, where a consumer needs only some of the nodes.
	maxSocketsPerConsumer = 5
	// consumerDescriptorShare is the part of a process's descriptors that its consumers may take.
	consumerDescriptorShare = 0.9
)

// countWorkerProcesses returns the number of workers that this process must start, or 0 if it sends the load itself.
func (o *Options) countWorkerProcesses(store Store) int {
	var limit syscall.Rlimit
	switch {
	case o.WorkerCount > 1 && store.GetCluster() != nil:
		return o.WorkerCount
	case o.WorkerCount > 1 || o.Workload != peakWorkloadName || len(o.ChildArgv) == 0 || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil:
		return 0
	}
	socketCount := o.ConsumerCount * min(store.GetInfo().NodeCount, maxSocketsPerConsumer)
	if count := 1 + int(float64(socketCount)/(consumerDescriptorShare*float64(limit.Cur))); count > 1 {
		return min(count, store.GetInfo().ShardCount)
	}
	return 0
}

// runWorkerProcesses divides the run, with its writers, among workerCount children.
func runWorkerProcesses(ctx context.Context, options Options, store Store, workerCount int) (*Result, error) {
	if options.Workload != peakWorkloadName || len(options.ChildArgv) == 0 {
		return nil, newOptionError("--worker-count %d needs --endpoints, or the workload peak", workerCount)
	}
	printProgress(&options, "starting %d workers; the progress is that of the first", workerCount)
	options.WorkerCount, options.WriterCount, options.FindCapacity = workerCount, (options.WriterCount+workerCount-1)/workerCount, false
	results := make([]*Result, workerCount)
	workers, workerContext := errgroup.WithContext(ctx)
	for index := range results {
		workers.Go(func() (err error) {
			results[index], err = runWorkerProcess(workerContext, options, store.GetInfo(), index)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, errors.Join(store.Err(), ctx.Err(), err)
	}
	if err := store.Err(); err != nil {
		first := results[0].WorkerMeasurement
		first.Failures = append([]string{err.Error()}, first.Failures...)
	}
	return Merge(results)
}

func runWorkerProcess(ctx context.Context, options Options, info StoreInfo, index int) (result *Result, err error) {
	if options.WorkerIndex = index; index > 0 {
		options.ProfileDirectory = ""
	}
	command, err := newChildCommand(ctx, workerSetupVariable, options, info, time.Time{})
	if err != nil {
		return nil, err
	}
	// The workers share what this process would have used, with room for uneven load.
	command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", max(2, 2*runtime.GOMAXPROCS(0)/options.WorkerCount)),
		fmt.Sprint("GOMEMLIMIT=", debug.SetMemoryLimit(-1)/int64(options.WorkerCount)))
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		return nil, fmt.Errorf("worker %d: %w", index, err)
	}
	return result, nil
}

// serveWorker is the child. It succeeds if it has printed a result, whether or not that has passed.
func serveWorker(ctx context.Context, driver Driver, encodedSetup string, progress io.Writer) error {
	var setup childSetup
	if err := json.Unmarshal([]byte(encodedSetup), &setup); err != nil {
		return err
	}
	if setup.Options.WorkerIndex == 0 {
		setup.Options.Progress = progress
	}
	result, err := Run(ctx, setup.Options, func(ctx context.Context, _ ClusterSpec) (Store, error) { return driver(ctx, setup.Store) })
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
