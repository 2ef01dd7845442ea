package simulation

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/process"
	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const (
	seedVariable      = "ROOTDIFF_SIMULATION_SEED"
	directoryVariable = "ROOTDIFF_SIMULATION_DIRECTORY"
	// maxVirtualDuration ends a test that waits forever while timers keep firing.
	maxVirtualDuration = 2 * time.Hour
	// maxInstantCPUTime ends a test in which some goroutine never blocks. It is CPU time, so a busy machine does not exceed it.
	maxInstantCPUTime = time.Minute
)

var (
	firstSeedFlag      = flag.Uint64("simulation.seed", 1, "the first seed of each test")
	seedCountFlag      = flag.Int("simulation.seeds", 0, "the number of seeds of each test (default: the test's own)")
	keepFlag           = flag.Bool("simulation.keep", false, "keep the logs of passed runs too")
	coverDirectoryFlag = flag.String("simulation.coverdir", "", "write coverage data to this absolute directory, for go tool covdata")
	argumentsFlag      = flag.String("simulation.arguments", "", "further flags of each run, such as -test.cpuprofile=/absolute/path")
)

// Options configures RunTest.
type Options struct {
	// SeedCount is the number of runs, unless -simulation.seeds is set. 0 means 1.
	SeedCount int
	// AttemptCount, if above 1, replaces a failed run by one with the next seed, for that many runs in all. It is only for a test
	// that some schedule exposes a planted bug.
	AttemptCount int
	// Failpoints are active in addition to failpoint.SmallLimits.
	Failpoints []string
	// AfterRun, if set, is called in real time once the processes of a run have ended, also after a failure.
	AfterRun func(*testing.T)
}

// binaryDirectory is the temporary directory of buildBinary.
var binaryDirectory string

// RunMain is the body of TestMain.
func RunMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(binaryDirectory) // It is empty if nothing was built.
}

// nodePatches remove the metrics of the real process. Their digits would decide the size of /metrics, and so the schedule.
var nodePatches = []overlay.Patch{
	{Path: "internal/node/server/metrics.go", Old: ", collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{})"},
	{Path: "internal/node/server/metrics.go", Old: `"github.com/prometheus/client_golang/prometheus/collectors"`},
}

// buildBinary compiles the tests of the working directory with the patched runtime.
var buildBinary = sync.OnceValues(func() (path string, err error) {
	packageDirectory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	binaryDirectory, err = os.MkdirTemp("", "rootdiff-simulation-binary-")
	if err != nil {
		return "", err
	}
	path = filepath.Join(binaryDirectory, "simulation.test")
	arguments := []string{"-c", "-o", path, "-vet=off", "-tags", "simulation,invariants,failpoints," + process.BuildTag}
	if *coverDirectoryFlag != "" {
		arguments = append(arguments, "-coverpkg", "./client/...,./internal/...,./mirror/...,./tree/...")
	}
	return path, overlay.RunGo(slices.Concat(process.RuntimePatches, nodePatches), "test", append(arguments, packageDirectory)...)
})

// RunTest calls test in virtual time, once per seed. Each run is a parallel subtest in an operating system process of its
// own, which executes the calling test function again. So that function must not call t.Parallel or have other effects.
func RunTest(t *testing.T, options Options, test func(*testing.T)) {
	if process.IsSupported {
		if options.AfterRun != nil {
			defer options.AfterRun(t)
		}
		runInVirtualTime(t, test)
		return
	}
	t.Parallel()
	testName, attemptCount := t.Name(), max(options.AttemptCount, 1)
	for index := range cmp.Or(*seedCountFlag, options.SeedCount, 1) {
		seed := *firstSeedFlag + uint64(index*attemptCount)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var failures error
			for attempt := range attemptCount {
				_, err := runSeed(t, testName, seed+uint64(attempt), options.Failpoints)
				if err == nil {
					return
				}
				failures = errors.Join(failures, err)
			}
			t.Error(failures)
		})
	}
}

// runSeed executes one run, and returns its output.
func runSeed(t *testing.T, testName string, seed uint64, failpoints []string) (string, error) {
	binary, err := buildBinary()
	require.NoError(t, err)
	directory, err := os.MkdirTemp("", fmt.Sprintf("rootdiff-simulation-%s-%d-", filepath.Base(testName), seed))
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), binary, "-test.v", "-test.run", pattern, "-test.gocoverdir", *coverDirectoryFlag)
	command.Args = append(command.Args, strings.Fields(*argumentsFlag)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "TZ=UTC", fmt.Sprintf("%s=%d", seedVariable, seed), directoryVariable+"="+directory,
		"ROOTDIFF_FAILPOINTS="+strings.Join(slices.Concat(failpoints, []string{failpoint.SmallLimits}), ","))
	output, runErr := command.CombinedOutput()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o640))
	const maxLoggedBytes = 12 << 10
	t.Logf("\n%s", output[:min(len(output), maxLoggedBytes)])
	if state := command.ProcessState; state != nil {
		t.Logf("%s of CPU time, %d MiB at most", (state.UserTime() + state.SystemTime()).Round(time.Second), state.SysUsage().(*syscall.Rusage).Maxrss>>10)
	}
	require.Contains(t, string(output), "=== RUN   "+testName, "the run did not find its test")
	switch {
	case runErr != nil:
		runErr = fmt.Errorf("%w. The output and the logs are in %s. To repeat the run: -run '%s' -simulation.seed %d -simulation.seeds 1",
			runErr, directory, pattern, seed)
	case *keepFlag:
		t.Logf("the output and the logs are in %s", directory)
	default:
		require.NoError(t, os.RemoveAll(directory))
	}
	return string(output), runErr
}

// GetSeed returns the seed of the current run. It has seeded math/rand and crypto/rand already.
func GetSeed() uint64 {
	seed, _ := strconv.ParseUint(os.Getenv(seedVariable), 10, 64) // runSeed has set it.
	return seed
}

// GetOutputDirectory returns the directory of the current run's logs, which is kept if the run fails.
func GetOutputDirectory() string { return os.Getenv(directoryVariable) }

func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	cryptotest.SetGlobalRandom(t, GetSeed())
	lockYieldIntervals := []uint64{0, 8, 64}
	process.SeedScheduler(GetSeed(), lockYieldIntervals[GetSeed()%uint64(len(lockYieldIntervals))])
	var hasEnded atomic.Bool
	defer hasEnded.Store(true)
	go superviseRun(os.Getppid(), &hasEnded)
	defer func() {
		// The goroutines of killed processes stay blocked.
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	virtualtime.RunTest(t, func(t *testing.T) {
		startedAt := time.Now()
		time.AfterFunc(maxVirtualDuration, func() { abortRun("the test still runs after %s of virtual time", maxVirtualDuration) })
		test(t)
		progress := process.GetProgress()
		t.Logf("%s of virtual time, %d goroutine switches, random state %016x", time.Since(startedAt), progress.SwitchCount, progress.RandomState)
	})
}

// abortRun prints the stacks of all goroutines.
func abortRun(format string, arguments ...any) {
	debug.SetTraceback("all")
	panic(fmt.Sprintf(format, arguments...))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano())
}

// superviseRun ends a run that has a livelock, or whose parent has exited. It is the only goroutine that runs outside the bubble,
// and must lock no mutex: virtual time would advance while a goroutine of the bubble waits for that.
func superviseRun(parentID int, hasEnded *atomic.Bool) {
	var instant int64
	var instantStart time.Duration
	for ; !hasEnded.Load(); time.Sleep(time.Second) {
		if os.Getppid() != parentID {
			os.Exit(1)
		}
		if now := process.GetProgress().UnixNanoseconds; now != instant {
			instant, instantStart = now, getCPUTime()
		} else if getCPUTime()-instantStart > maxInstantCPUTime {
			abortRun("virtual time has stayed at %s for %s of CPU time", time.Unix(0, now).Format(time.StampMicro), maxInstantCPUTime)
		}
	}
}
