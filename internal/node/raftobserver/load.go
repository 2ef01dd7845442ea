// Package raftobserver connects a multiraft.Host to its node's admission control and health monitor.
package raftobserver

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
)

var admissionStages = [...]admission.Stage{
	observer.LogStage: admission.LogStage, observer.ApplyStage: admission.ApplyStage, observer.CommitStage: admission.CommitStage,
}

// Load is an observer.Load.
type Load struct{ Controller *admission.Controller }

// ObserveQueueing implements observer.Load.
func (l Load) ObserveQueueing(now time.Time, stage observer.Stage, delay time.Duration) {
	l.Controller.Observe(now, admissionStages[stage], delay)
}

// GetRoundInterval implements observer.Load.
func (l Load) GetRoundInterval(now time.Time, messageCount int) time.Duration {
	return l.Controller.GetBatchWindow(now, messageCount)
}
