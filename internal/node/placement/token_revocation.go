package placement

import (
	"context"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// revocationDelay is the longest time for which a node accepts a token after the nodes that have its revocation have
// become a quorum. The livenessTimeout covers leases from a deposed metadata leader, and different clock rates.
const revocationDelay = tokenLeaseDuration + livenessTimeout

// tokenQuorum records that, from observedAt on, no lease is renewed without the tokens of a version.
type tokenQuorum struct {
	version    uint64
	observedAt time.Time
}

// hasSavedTokens reports whether the sender has the state of version, and has saved the tokens in it.
func (h heartbeat) hasSavedTokens(version uint64) bool {
	return h.knownVersion >= version && !h.report.GetHasUnsavedTokens()
}

func (l *leader) revokeToken(ctx context.Context, request *rootdiffv1.RevokeTokenRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	var version uint64
	err := l.mutate(ctx, func(d *draft) error {
		index, found := findToken(d.Tokens.GetRecords(), request.Name)
		if !found {
			return apierror.New(apierror.NotFound, "token %q does not exist", request.Name)
		}
		d.setTokens(slices.Delete(slices.Clone(d.Tokens.Records), index, index+1))
		version = d.Tokens.Version
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return l.getRevocationStatus(version), nil
}

func (l *leader) checkRevocation(ctx context.Context, request *rootdiffv1.CheckRevocationRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	if request.TokensVersion != 0 {
		// A deposed leader may lack the version, and then reports every member as unconfirmed.
		return l.getRevocationStatus(request.TokensVersion), nil
	}
	tokens, err := l.readTokens(ctx)
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return l.getRevocationStatus(tokens.GetVersion()), nil
}

// getRevocationStatus describes the revocations in the tokens of version.
func (l *leader) getRevocationStatus(version uint64) *rootdiffv1.RevokeTokenResponse {
	state, status := l.agent.getState(), &rootdiffv1.RevokeTokenResponse{TokensVersion: version}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range listMembers(state) {
		if !l.heartbeats[record.Node.Id].hasSavedTokens(version) {
			status.UnconfirmedNodeIds = append(status.UnconfirmedNodeIds, record.Node.Id)
		}
	}
	if l.tokenQuorum.version < version && !canRenewLeases(state, status.UnconfirmedNodeIds) {
		l.tokenQuorum = tokenQuorum{version, time.Now()}
	}
	switch remaining := revocationDelay - time.Since(l.tokenQuorum.observedAt); {
	case len(status.UnconfirmedNodeIds) == 0:
		status.IsCertain = true
	case l.tokenQuorum.version < version:
	case remaining <= 0:
		status.IsCertain = true
	default:
		status.RemainingWaitMs = uint32((remaining + time.Millisecond - 1).Milliseconds())
	}
	return status
}

// canRenewLeases reports whether some of nodeIDs may be a majority of the members that they know, which can lack the
// latest. IDs rise, so a node knows all members with a lower ID, and at least the initial nodes and the replica count.
func canRenewLeases(state *peerpb.ClusterState, nodeIDs []uint32) bool {
	members, count := listMembers(state), 0
	for index, record := range members {
		if slices.Contains(nodeIDs, record.Node.Id) {
			count++
		}
		hasInitialNodes := index+1 == len(members) || members[index+1].Node.Id > state.InitialNodeCount
		if hasInitialNodes && 2*count > max(index+1, int(state.Config.GetReplicaCount())) {
			return true
		}
	}
	return false
}
