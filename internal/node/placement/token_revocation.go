package placement

import (
	"context"
	"maps"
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
		if request.TokensVersion < l.agent.getState().ForcedVersion {
			return nil, apierror.New(apierror.ConditionFailed, "a recovery of the metadata group may have lost the revocation in tokens_version %d; repeat it", request.TokensVersion)
		}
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

// listLeaseHolders returns the nodes that may accept tokens: the members, and the removed nodes that may not know of their removal.
func listLeaseHolders(state *peerpb.ClusterState) []*peerpb.NodeRecord {
	return slices.DeleteFunc(slices.Clone(state.Nodes), func(r *peerpb.NodeRecord) bool { return r.IsLost || r.State == nodeRemoved && !r.MayHoldTokenLease })
}

// hasReceivedRemoval reports whether the node of record has its own removal in its state of knownVersion, and so refuses all tokens.
func hasReceivedRemoval(record *peerpb.NodeRecord, knownVersion uint64) bool {
	return record.State == nodeRemoved && knownVersion >= record.Version
}

// hasConfirmed reports whether the sender, whose record is given, accepts no token that the state of version lacks.
func (h heartbeat) hasConfirmed(record *peerpb.NodeRecord, version uint64) bool {
	return h.hasSavedTokens(version) || hasReceivedRemoval(record, h.knownVersion)
}

// getRevocationStatus describes the revocations in the tokens of version.
func (l *leader) getRevocationStatus(version uint64) *rootdiffv1.RevokeTokenResponse {
	status := l.getConfirmationStatus(version)
	hasDeadline := status.IsCertain || status.RemainingWaitMs > 0
	for _, record := range l.agent.getState().Nodes {
		remaining := l.getReplacedLeaseTime(record)
		if remaining == 0 {
			continue
		}
		if status.IsCertain = false; hasDeadline {
			status.RemainingWaitMs = max(status.RemainingWaitMs, toCeilingMs(remaining))
		}
		if !slices.Contains(status.UnconfirmedNodeIds, record.Node.Id) {
			status.UnconfirmedNodeIds = append(status.UnconfirmedNodeIds, record.Node.Id)
		}
	}
	return status
}

// getReplacedLeaseTime returns for how long the process of the node's former disk may accept tokens. Its successor's confirmation
// says nothing about it. It was cut off when it was replaced, and gets the current tokens with any new lease.
func (l *leader) getReplacedLeaseTime(record *peerpb.NodeRecord) time.Duration {
	if !record.HasReplacedLeaseHolder {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.replacementTimes[record.DiskId].IsZero() {
		l.replacementTimes[record.DiskId] = time.Now()
	}
	return max(revocationDelay-time.Since(l.replacementTimes[record.DiskId]), 0)
}

func toCeilingMs(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1).Milliseconds())
}

// getConfirmationStatus is getRevocationStatus without the replaced processes.
func (l *leader) getConfirmationStatus(version uint64) *rootdiffv1.RevokeTokenResponse {
	state, status := l.agent.getState(), &rootdiffv1.RevokeTokenResponse{TokensVersion: version}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range listLeaseHolders(state) {
		if !l.heartbeats[record.Node.Id].hasConfirmed(record, version) {
			status.UnconfirmedNodeIds = append(status.UnconfirmedNodeIds, record.Node.Id)
		}
	}
	for len(l.tokenQuorums) > 1 && time.Since(l.tokenQuorums[1].observedAt) >= revocationDelay {
		l.tokenQuorums = l.tokenQuorums[1:]
	}
	index := slices.IndexFunc(l.tokenQuorums, func(quorum tokenQuorum) bool { return quorum.version >= version })
	if index < 0 && !l.canAnySiteRenewLeases(state, status.UnconfirmedNodeIds) {
		index, l.tokenQuorums = len(l.tokenQuorums), append(l.tokenQuorums, tokenQuorum{version, time.Now()})
	}
	if status.IsCertain = len(status.UnconfirmedNodeIds) == 0; !status.IsCertain && index >= 0 {
		remaining := max(revocationDelay-time.Since(l.tokenQuorums[index].observedAt), 0)
		status.IsCertain, status.RemainingWaitMs = remaining == 0, toCeilingMs(remaining)
	}
	return status
}

// endTokenLeases records the replaced processes and the removed nodes that can accept no token again. A node that has the removal gives no lease to the
// removed one, so a removal becomes certain as a revocation does.
func (l *leader) endTokenLeases(d *draft) {
	for _, record := range d.Nodes {
		if record.HasReplacedLeaseHolder && l.getReplacedLeaseTime(record) == 0 {
			d.editNode(record.Node.Id).HasReplacedLeaseHolder = false
		}
		if !record.MayHoldTokenLease || record.Version == d.Version {
			continue
		}
		if status := l.getConfirmationStatus(record.Version); status.IsCertain || !slices.Contains(status.UnconfirmedNodeIds, record.Node.Id) {
			d.editNode(record.Node.Id).MayHoldTokenLease = false
		}
	}
}

// canAnySiteRenewLeases also counts a site that may not know that it has ceased to be the primary one. It requires l.mutex.
func (l *leader) canAnySiteRenewLeases(state *peerpb.ClusterState, nodeIDs []uint32) bool {
	uninformedIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint32) bool {
		return !isInPrimarySite(state, id) && l.heartbeats[id].knownVersion >= state.PrimarySiteVersion
	})
	sites := map[string]bool{}
	for _, id := range uninformedIDs {
		sites[getSite(getNode(state, id).Node)] = true
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(sites)), func(site string) bool { return canRenewLeases(state, site, nodeIDs) })
}

// canRenewLeases reports whether some of nodeIDs may be a majority of the members in site that they know, which can lack the
// latest. IDs rise, so a node knows all members with a lower ID, and at least the initial nodes and the replica count.
func canRenewLeases(state *peerpb.ClusterState, site string, nodeIDs []uint32) bool {
	members, count := slices.DeleteFunc(listLeaseHolders(state), func(record *peerpb.NodeRecord) bool { return getSite(record.Node) != site }), 0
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
