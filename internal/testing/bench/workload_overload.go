package bench

import (
	"context"
	"time"
)

const (
	overloadPhaseName      = "overload"
	afterOverloadPhaseName = "after the overload"
	// overloadRecoveryTime is how long after an overload the store must be back to normal.
	overloadRecoveryTime = 2 * time.Second
)

// runOverloadPhases offers --overload-rate for the middle third of the run's duration.
func (r *run) runOverloadPhases(ctx context.Context) error {
	period := r.options.Duration / 3
	if err := r.runTimedPhase(ctx, phaseSpec{Name: steadyPhaseName, IsSteady: true, IsMain: true}, period); err != nil {
		return err
	}
	r.isOverloaded.Store(true)
	if err := r.runTimedPhase(ctx, phaseSpec{Name: overloadPhaseName, OverloadRate: r.options.OverloadRate}, period); err != nil {
		return err
	}
	if err := r.runTimedPhase(ctx, phaseSpec{Name: "recovery", HasFault: true}, min(overloadRecoveryTime, period)); err != nil {
		return err
	}
	r.isOverloaded.Store(false)
	return r.runTimedPhase(ctx, phaseSpec{Name: afterOverloadPhaseName, IsSteady: true}, period)
}

// listOverloadTargets takes --overload-rate to be twice the capacity.
func listOverloadTargets(result *Result) []Target {
	overload := result.findPhase(overloadPhaseName)
	if overload.OverloadRate == 0 {
		return nil
	}
	unrefusedCount := float64(overload.UnknownCount + overload.UnsentCount)
	return []Target{
		newFloor("completed in the overload", overload.WritesPerSecond, 0.9*overload.OverloadRate/2, "writes/s"),
		newLatencyCeiling("refusal p99", overload.Refusal.P99Ms, 1000),
		newCeiling("writes neither acknowledged nor refused", unrefusedCount, 0, "", true),
		newLatencyCeiling("write p99 from 2 s after the overload", result.findPhase(afterOverloadPhaseName).Write.P99Ms, 2*result.WriteP99Ms),
	}
}
