package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const zoneLossStepName = "zone-loss"

// stepControl says what a step does to the nodes' machines, by itself or through --operator.
type stepControl uint8

const (
	controlNone stepControl = iota
	controlEviction
	controlOutage
)

// realSizeStep is one measurement on the aged shards.
type realSizeStep struct {
	name     string
	execute  func(s *realSizeRun, ctx context.Context, name string) error
	control  stepControl
	minHours int
	// keepsConsumers is true if peak's consumers stay connected from the previous step.
	keepsConsumers bool
}

// realSizeSteps is in the default order. The oldest roots come first, and the faults last.
var realSizeSteps = []realSizeStep{
	{"one-shard", (*realSizeRun).measureOneShard, controlNone, 1, false},
	{"old-values", (*realSizeRun).measureOldValues, controlNone, 1, false},
	{"six-hours", func(s *realSizeRun, ctx context.Context, name string) error { return s.measureOutage(ctx, name, 6) }, controlNone, 6, false},
	{"twenty-three-hours", func(s *realSizeRun, ctx context.Context, name string) error { return s.measureOutage(ctx, name, 23) }, controlNone, 23, false},
	{"snapshot", (*realSizeRun).measureSnapshot, controlNone, 0, false},
	{"display", (*realSizeRun).measureColdDisplay, controlEviction, 1, false},
	{"cold", (*realSizeRun).measureColdShard, controlEviction, 1, false},
	{"all-shards", (*realSizeRun).measureFleetHour, controlNone, 1, false},
	{"different-roots", (*realSizeRun).measureDifferentRoots, controlNone, 1, false},
	{"fleet-snapshot", (*realSizeRun).measureFleetSnapshot, controlNone, 0, false},
	{steadyPhaseName, (*realSizeRun).measureSteadyState, controlNone, 0, true},
	{"node-loss", (*realSizeRun).measureNodeLoss, controlOutage, 0, true},
	{zoneLossStepName, (*realSizeRun).measureNodeLoss, controlOutage, 0, true},
	{"storm", (*realSizeRun).measureStorm, controlOutage, 1, false},
	{"restart", (*realSizeRun).measureRestart, controlOutage, 0, true},
	{"wipe", (*realSizeRun).measureWipe, controlOutage, 0, true},
	{"capacity", (*realSizeRun).measureCapacity, controlNone, 0, true},
}

func listRealSizeSteps() (names []string) {
	for _, step := range realSizeSteps {
		names = append(names, step.name)
	}
	return names
}

// StepFailure is a step of real-size that a worker could not complete. The later steps have run.
type StepFailure struct {
	Step        string `json:"step"`
	WorkerIndex int    `json:"worker_index"`
	Reason      string `json:"reason"`
}

func (r *run) runRealSize(ctx context.Context) error {
	reader, ok := r.control.(RootReader)
	if !ok {
		return fmt.Errorf("%s needs diffs between roots, which %s does not have", r.definition.name, r.info.Name)
	}
	s := &realSizeRun{run: r, reader: reader, rootsByAge: map[int]shardRoots{}, endStalls: func() {}}
	defer func() { s.endStalls() }()
	steps, err := s.selectSteps()
	if err != nil {
		return err
	}
	if err := s.loadAndAge(ctx); err != nil {
		return err
	}
	for _, step := range steps {
		if err := s.runStep(ctx, step); err != nil {
			// The diffs so far are still worth checking.
			return errors.Join(fmt.Errorf("%s: %w", step.name, err), r.stopLoad(), r.checkDiffs())
		}
	}
	s.endStalls()
	if err := r.verifyCopies(ctx, s.peakConsumers); err != nil {
		return errors.Join(err, r.checkDiffs())
	}
	return nil
}

// runStep records a failure of step in the measurement. It returns an error only if the run cannot continue.
func (s *realSizeRun) runStep(ctx context.Context, step realSizeStep) error {
	if s.options.Hours > 0 {
		s.recordStepFailure(ctx, step, s.recordRoots(ctx))
	}
	if !step.keepsConsumers {
		s.recordStepFailure(ctx, step, s.stopPeakTraffic(ctx))
	}
	// A run that breaks off in a fault keeps the verdict on the steps before it.
	if step.control == controlOutage {
		s.recordStepFailure(ctx, step, errors.Join(s.stopLoad(), s.checkDiffs(), s.warmUp(ctx)))
		printProgress(&s.options, "%d diffs were exact so far, with %d violations", s.measurement.VerifiedDiffCount, s.violations.count.Load()+s.writerTotals.Load().Violations.Count)
	}
	if err := s.waitForWorkers(ctx); err != nil {
		return err
	}
	phaseCount := len(s.measurement.Phases)
	if err := step.execute(s, ctx, step.name); err != nil {
		s.recordStepFailure(ctx, step, err)
		s.dropPeakConsumers()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	s.printStepFigures(step.name, s.measurement.Phases[phaseCount:])
	return s.waitForStepEnd(ctx)
}

// recordStepFailure ignores a nil err, and the errors of an aborted run.
func (s *realSizeRun) recordStepFailure(ctx context.Context, step realSizeStep, err error) {
	if err != nil && ctx.Err() == nil {
		s.measurement.StepFailures = append(s.measurement.StepFailures, StepFailure{step.name, s.options.WorkerIndex, err.Error()})
		printProgress(&s.options, "step %s failed: %v", step.name, err)
	}
}

// printStepFigures prints this worker's figures so far. They lack the generator's lag, and the writes that have yet to arrive.
func (s *realSizeRun) printStepFigures(step string, phases []*phaseMeasurement) {
	if s.options.Progress == nil {
		return
	}
	var text strings.Builder
	output := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	s.recorder.collect()
	for _, phase := range phases {
		measured := *phase
		s.recorder.mutex.Lock()
		measured.addLatencies(s.recorder.phases[phase.index])
		summary := summarizePhase(&measured)
		s.recorder.mutex.Unlock()
		summary.Timeline = nil
		summary.writeText(output)
	}
	for _, name := range slices.Sorted(maps.Keys(s.measurement.Details)) {
		if strings.HasPrefix(name, formatDetailName(step, "")) {
			fmt.Fprintf(output, "%s\t%s\n", name, formatFigure(s.measurement.Details[name]))
		}
	}
	_ = output.Flush() // A strings.Builder does not fail.
	printProgress(&s.options, "step %s has ended, with %d failed writes so far\n%s", step, s.failedWrites.count.Load()+s.writerTotals.Load().FailedWrites.Count, text.String())
}

// selectSteps returns the steps of --steps in their order, or else all that the run can do.
func (s *realSizeRun) selectSteps() (steps []realSizeStep, err error) {
	hasControl := s.store.GetCluster() != nil || s.options.HasOperator
	hasZones := s.store.GetCluster() == nil || s.options.ZoneCount > 1
	for _, step := range realSizeSteps {
		isPossible := (hasControl || step.control == controlNone) && s.options.Hours >= step.minHours && (hasZones || step.name != zoneLossStepName)
		isRequested := slices.Contains(s.options.Steps, step.name)
		isDefault := len(s.options.Steps) == 0 && (len(s.definition.defaultSteps) == 0 || slices.Contains(s.definition.defaultSteps, step.name))
		if isRequested && !isPossible {
			return nil, fmt.Errorf("step %s needs --hours %d or more; a fault or an eviction on an existing cluster needs --operator, and %s on a temporary one --zones",
				step.name, step.minHours, zoneLossStepName)
		}
		if isRequested || isDefault && isPossible {
			steps = append(steps, step)
		}
	}
	slices.SortStableFunc(steps, func(a, b realSizeStep) int {
		return slices.Index(s.options.Steps, a.name) - slices.Index(s.options.Steps, b.name)
	})
	return steps, nil
}
