package placement

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A node cannot learn that members which it does not reach have declared it lost. So it names some of them to its clients, which
// may reach both sides, and then adopt the topology of the recovery.

const (
	maxSilentNodeCount = 4
	// silenceThreshold is shorter than the waits of a recovery for the nodes that are cut off.
	silenceThreshold = 2 * heartbeatInterval
)

// drawSilentNodeIDs returns a sample of the members without a recent heartbeat.
func (l *leader) drawSilentNodeIDs(now time.Time) (nodeIDs []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range listMembers(l.agent.getState()) {
		if h := l.heartbeats[record.Node.Id]; !record.IsLost && (!h.isLive(now) || now.Sub(h.receivedAt) > silenceThreshold) {
			nodeIDs = append(nodeIDs, record.Node.Id)
		}
	}
	return drawSample(nodeIDs)
}

// drawSample reorders nodeIDs.
func drawSample(nodeIDs []uint32) []uint32 {
	rand.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	return nodeIDs[:min(len(nodeIDs), maxSilentNodeCount)]
}

func (a *Agent) getSilentNodeIDs() []uint32 {
	if nodeIDs := a.silentNodeIDs.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}

// ListSilentAddresses returns Topology.SilentAddresses. Without a metadata leader, those are the other replicas of that group.
func (a *Agent) ListSilentAddresses() (addresses []string) {
	nodeIDs, ownID := a.getSilentNodeIDs(), a.identity.Load().NodeID
	if a.leader.Load() == nil && time.Since(*a.lastSyncedAt.Load()) > silenceThreshold {
		record := a.getState().Metadata
		nodeIDs = drawSample(slices.DeleteFunc(slices.Concat(listHosts(record), record.StandbyNodeIds), func(id uint32) bool { return id == ownID }))
	}
	for _, id := range nodeIDs {
		if address, found := a.ResolveAddress(id); found && id != ownID {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
