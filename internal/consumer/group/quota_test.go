package group

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func listRecords(coordinator *Coordinator, now time.Time) (records []*peerpb.ConsumerRecord) {
	coordinator.TakeRecords(now, func(record *peerpb.ConsumerRecord, _ bool) { records = append(records, record) })
	return records
}

func TestCredentialGetsHalfOfTheGroups(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator := NewCoordinator(nil, now)
	createGroup := func(name, credential string) error {
		return coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: name, Member: "a", Credential: credential}}, 1, now)[0].Err
	}
	for index := range maxGroupCount / 2 {
		require.NoError(t, createGroup(fmt.Sprint(index), "dock"))
	}
	coordinator = NewCoordinator(listRecords(coordinator, now), now)
	require.ErrorIs(t, createGroup("next", "dock"), apierror.TooLarge)
	require.NoError(t, createGroup("billing", "billing"))
	coordinator.RemoveGroup(ID{"0", InstancePrefix})
	require.NoError(t, createGroup("next", "dock"))
}

func TestLastKeysOfAllGroupsAreBounded(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator := NewCoordinator(nil, now)
	var cursors []string
	for shard := range uint32(shardCount) {
		cursors = append(cursors, string((&client.CursorInfo{Shard: shard, LastKey: bytes.Repeat([]byte("k"), wire.MaxKeyBytes)}).GetCursor()))
	}
	storeCursors := func(credential string, groupCount int) (storedBytes int) {
		for index := range groupCount {
			heartbeat := &rootdiffv1.GroupHeartbeat{Group: fmt.Sprint(credential, index), Member: "a", Credential: credential, Cursors: cursors}
			require.NoError(t, coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, shardCount, now)[0].Err)
		}
		return proto.Size(&peerpb.MetadataSnapshot{Consumers: listRecords(coordinator, now)})
	}
	require.Less(t, storeCursors("dock", 16), maxExtraBytes*6/10)
	require.Greater(t, storeCursors("billing", 1), maxExtraBytesPerGroup)
}

func TestSettledLeaseIsRecognizedAfterAnyNumberOfHandovers(t *testing.T) {
	const handoverCount = 3 * maxFormerLeaseCount
	h := newLeaseHarness(t)
	var receipts []string
	for generation := range uint64(handoverCount) {
		receipt := buildReceipt(h.startMember(), generation+1)
		receipts = append(receipts, receipt)
		h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: h.now.String(), StoresCursors: true, IsLeaving: true, IsDisconnected: true, FinalReceipts: []string{receipt}})
		h.confirmReceipt(receipt)
	}
	require.Empty(t, h.saved.Progress[0].FormerLeases)
	for _, receipt := range receipts {
		h.confirmReceipt(receipt)
	}
	require.Equal(t, buildCursor(handoverCount), h.startMember().Cursor)
}

// quotaHarness has groups of one credential, each with shardCount shards.
type quotaHarness struct {
	*testing.T
	now         time.Time
	coordinator *Coordinator
}

// newQuotaHarness returns once the leases of killed members have taken all the space that they can.
func newQuotaHarness(t *testing.T) *quotaHarness {
	now := time.Unix(1e9, 0)
	h := &quotaHarness{T: t, now: now, coordinator: NewCoordinator(nil, now)}
	for index := range maxExtraBytes/2/(shardCount*(maxFormerLeaseCount-2)*formerLeaseBytes) + 1 {
		h.replaceMembers(fmt.Sprint("crashing", index), maxFormerLeaseCount+1)
	}
	return h
}

func (h *quotaHarness) sendHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) *rootdiffv1.GroupAssignment {
	heartbeat.Credential = "dock"
	result := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, shardCount, h.now)[0]
	require.NoError(h, result.Err)
	return result.Assignment
}

// replaceMembers starts memberCount members, each after the last has expired, and returns the leases of the last.
func (h *quotaHarness) replaceMembers(name string, memberCount int) (leases []*rootdiffv1.ShardLease) {
	for range memberCount {
		member := h.now.String()
		for leases = nil; len(leases) == 0; {
			h.now = h.now.Add(wire.GroupHeartbeatInterval)
			leases = h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Group: name, Member: member, StoresCursors: true}).Leases
		}
		h.now = h.now.Add(2 * recoveryDuration)
	}
	return leases
}

func TestFormerLeasesLeaveSpaceForConfirmedCursors(t *testing.T) {
	for _, name := range []string{"archive", "crashing0"} {
		h := newQuotaHarness(t)
		cursor := string((&client.CursorInfo{LastKey: bytes.Repeat([]byte("k"), wire.MaxKeyBytes)}).GetCursor())
		receipt := wire.Receipt{LeaseID: h.replaceMembers(name, 1)[0].Id, BatchCount: 1, Cursor: cursor}
		h.sendHeartbeat(&rootdiffv1.GroupHeartbeat{Group: name, IsConfirmation: true, Cursors: []string{receipt.String()}})
		require.Len(t, h.replaceMembers(name, 1)[0].Cursor, len(cursor), name)
	}
}

func TestFormerLeasesLeaveSpaceForThoseOfAHeldGroup(t *testing.T) {
	const name, crashCount = "held", maxFormerLeaseCount
	h := newQuotaHarness(t)
	h.coordinator.Holds = &peerpb.HoldSet{Records: []*peerpb.HoldRecord{{Name: name}}}
	h.replaceMembers(name, crashCount+1)
	for _, progress := range h.coordinator.groups[ID{name, InstancePrefix}].progress {
		require.Equal(t, crashCount, len(progress.FormerLeases))
	}
}
