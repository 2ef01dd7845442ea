package bench

import (
	"math"
	"strings"
)

const (
	// capacityStep is the factor between rates until one has passed and one has failed.
	capacityStep = 1.5
	// capacityPrecision ends the search: the ratio of the lowest failing rate to the highest passing one.
	capacityPrecision                       = 1.05
	maxTrialCount                           = 12
	capacityTarget, sustainedCapacityTarget = 1_000_000, 750_000
)

// Trial is one run of a search for the capacity.
type Trial struct {
	OfferedRate     float64 `json:"offered_writes_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	ApplyP99Ms      float64 `json:"apply_p99_ms"`
	DoorbellP999Ms  float64 `json:"doorbell_p999_ms"`
	Passed          bool    `json:"passed"`
	Failure         string  `json:"failure,omitempty"`
}

// findCapacity bisects the rate and returns the result at the highest rate that passed, or else the
// last result. A wrong answer at any rate ends the search with that run's result.
func findCapacity(options Options, runTrial func(Options) (*Result, error)) (*Result, error) {
	var best *Result
	var trials []Trial
	passingRate, failingRate := 0.0, math.Inf(1)
	for len(trials) < maxTrialCount && failingRate > passingRate*capacityPrecision {
		result, err := runTrial(options)
		if err != nil {
			return nil, err
		}
		trial := Trial{options.Rate, result.WritesPerSecond, result.ApplyP99Ms, result.DoorbellP999Ms, result.Passed, strings.Join(result.Failures, "; ")}
		trials = append(trials, trial)
		printProgress(&options, "%.0f writes/s: passed %t %s", trial.OfferedRate, trial.Passed, trial.Failure)
		if result.Passed || passingRate == 0 || result.ViolationCount > 0 {
			best = result
		}
		if result.ViolationCount > 0 {
			break
		}
		if result.Passed {
			passingRate = options.Rate
		} else {
			failingRate = options.Rate
		}
		switch {
		case passingRate == 0:
			options.Rate /= capacityStep
		case math.IsInf(failingRate, 1):
			options.Rate *= capacityStep
		default:
			options.Rate = math.Sqrt(passingRate * failingRate)
		}
		options.RunID++
	}
	if best.Passed {
		best.SyncCapacity = best.WritesPerSecond
	}
	target := float64(capacityTarget)
	if options.Sustained {
		target = sustainedCapacityTarget
	}
	best.Trials, best.Targets = trials, []Target{newFloor("sync capacity", best.SyncCapacity, target, "writes/s")}
	return best, nil
}
