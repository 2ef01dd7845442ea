package placement

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// GetFairShare returns what admits the bulk writes of principal at this node, or nil unless that is a token.
func (a *Agent) GetFairShare(principal auth.Principal) *quota.FairShare {
	if !principal.IsToken {
		return nil
	}
	return a.fairShare
}

// GetBulkTurnCount counts the bulk writes that have taken a turn at this node.
func (a *Agent) GetBulkTurnCount() uint64 { return a.fairShare.GetTurnCount() }

// runActivityReports learns whether a light token writes anywhere in the cluster, while any token writes at this node.
// Without an answer, the node protects only the light tokens that write through it.
func (a *Agent) runActivityReports() {
	for {
		select {
		case <-a.fairShare.Activated():
		case <-a.ctx.Done():
			return
		}
		for reportedAt, isActive := time.Now().Add(-quota.ActivityInterval), true; isActive; {
			request, now := &peerpb.TokenRates{NodeId: a.identity.Load().NodeID}, time.Now()
			request.LightTokens, request.BulkTokens, isActive = a.fairShare.Activity.ListTokens(now, now.Sub(reportedAt))
			if reportedAt = now; len(request.LightTokens)+len(request.BulkTokens) > 0 {
				response, _ := tryLeader(a.ctx, a, pollTimeout, peerpb.Placement_AllocateRates_FullMethodName, request, (*leader).allocateRates)
				a.fairShare.SetLightTokens(time.Now(), response.GetLightTokens())
			}
			isActive = isActive && wait.Sleep(a.ctx, quota.ActivityInterval)
		}
	}
}

// recordActivity takes a node's report, and returns up to two light tokens of the cluster, so that one differs from any bulk token.
func (l *leader) recordActivity(report *peerpb.TokenRates) []string {
	now := time.Now()
	for _, name := range report.LightTokens {
		l.tokenActivity.RecordWrite(now, name, false)
	}
	for _, name := range report.BulkTokens {
		l.tokenActivity.RecordWrite(now, name, true)
	}
	light := l.tokenActivity.ListLightTokens(now)
	return light[:min(len(light), 2)]
}
