package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fourwinds-freight/rootdiff/internal/base/bytesize"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

const (
	// garbageCollectionPercent keeps the load generator's collector off the cores that the nodes need.
	garbageCollectionPercent = 400
	hugePageHeapBytes        = 16 << 30
)

// CommandOptions holds the flags that the benchmark commands of all stores have. AddFlags documents them.
type CommandOptions struct {
	Options
	IsQuiet         bool
	WorkDirectory   string
	Retention       time.Duration
	MaxNodeMemory   bytesize.Size
	NodeEnvironment []string
}

// AddFlags binds the options to flags.
func (o *CommandOptions) AddFlags(flags *pflag.FlagSet) {
	o.Options.AddFlags(flags)
	o.MaxNodeMemory = 8 << 30
	flags.BoolVarP(&o.IsQuiet, "quiet", "q", false, "print no progress")
	flags.StringVar(&o.WorkDirectory, "work-dir", "", "parent of the temporary cluster's directory; use a real disk (default: the system's temporary directory)")
	flags.DurationVar(&o.Retention, "retention", 24*time.Hour, "retention period of the temporary cluster")
	flags.Var(&o.MaxNodeMemory, "max-node-memory", "kill a node, and fail, if its resident memory exceeds this")
	flags.StringArrayVar(&o.NodeEnvironment, "node-env", nil, "extra NAME=value in the nodes' environment")
}

// Execute runs o.Workload and prints the result. The command line must be this process's, since
// its child processes repeat it.
func (o *CommandOptions) Execute(command *cobra.Command, driver Driver, isJSON bool) (err error) {
	options := o.Options
	if setup := os.Getenv(writerSetupVariable); setup != "" {
		return serveWriters(command.Context(), driver, setup)
	}
	if !o.IsQuiet {
		options.Progress = command.ErrOrStderr()
	}
	if setup := os.Getenv(workerSetupVariable); setup != "" {
		return serveWorker(command.Context(), driver, setup, options.Progress)
	}
	options.ChildArgv = slices.Clone(os.Args)
	options.ChildArgv[0], err = os.Executable()
	if err != nil {
		return err
	}
	result, err := Run(command.Context(), options, driver)
	if err != nil {
		return err
	}
	return result.Print(command.OutOrStdout(), isJSON)
}

// ConfigureRuntime prepares this process to generate load, unless GOMAXPROCS and GOGC are set.
// sharesMachine is true if the nodes run on the same machine.
func (o *Options) ConfigureRuntime(sharesMachine bool) {
	if os.Getenv("GOMAXPROCS") == "" && sharesMachine {
		runtime.GOMAXPROCS(max(2, runtime.NumCPU()*3/8))
	}
	// Without a limit, garbageCollectionPercent lets the heaps of this process and the writers' outgrow the machine.
	machineBytes, err := memlimit.FromSystem()
	if err == nil {
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(machineBytes/5*2)))
	}
	if os.Getenv(writerSetupVariable) != "" {
		// The writers allocate their records and clients at once, and access them at random.
		goheap.SetExpectedHeap(hugePageHeapBytes)
	}
	goheap.AdviseHugePages(hugePageHeapBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
}

// Print writes the result as text or as a line of JSON. It returns an error if the run has not passed.
func (r *Result) Print(output io.Writer, isJSON bool) (err error) {
	if isJSON {
		err = json.NewEncoder(output).Encode(r)
	} else {
		err = r.WriteText(output)
	}
	if !r.Passed {
		err = errors.Join(err, fmt.Errorf("the %s benchmark did not pass", r.Workload))
	}
	return err
}
