package observer

import "time"

// Idle is the Load and the Health of a node that is never busy or unhealthy.
type Idle struct{}

//revive:disable:exported The methods are documented on the interfaces.

func (Idle) ObserveQueueing(time.Time, Stage, time.Duration)     {}
func (Idle) GetRoundInterval(time.Time, int) time.Duration       { return 0 }
func (Idle) BeginStage(Stage, time.Time) int                     { return 0 }
func (Idle) EndStage(Stage, int, time.Duration)                  {}
func (Idle) ObserveLateness(time.Duration)                       {}
func (Idle) IsOutlier(Stage, time.Duration) bool                 { return false }
func (Idle) Update(time.Time)                                    {}
func (Idle) GetProblem() string                                  { return "" }
func (Idle) CreateProbe(uint32, time.Time, time.Duration) []byte { return nil }
func (Idle) HandleProbe(uint32, time.Time, []byte) []byte        { return nil }
