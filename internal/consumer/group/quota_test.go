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

func listRecords(coordinator *Coordinator, now time.Time) []*peerpb.GroupRecord {
	table := Table{}
	table.ApplyChanges(coordinator.TakeChanges(false, now))
	return table.ListRecords()
}

func TestCredentialGetsHalfOfTheGroups(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator := NewCoordinator(nil, 0, now)
	createGroup := func(name, credential string) error {
		return coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: name, Member: "a", Credential: credential}}, newTopology(1), now)[0].Err
	}
	for index := range maxGroupCount / 2 {
		require.NoError(t, createGroup(fmt.Sprint(index), "dock"))
	}
	coordinator = NewCoordinator(listRecords(coordinator, now), 0, now)
	require.ErrorIs(t, createGroup("next", "dock"), apierror.TooLarge)
	require.NoError(t, createGroup("billing", "billing"))
	coordinator.RemoveGroup(ID{"0", wire.GroupInstancePrefix})
	require.NoError(t, createGroup("next", "dock"))
}

func TestLastKeysOfAllGroupsAreBounded(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator := NewCoordinator(nil, 0, now)
	var cursors []string
	for shard := range uint32(shardCount) {
		cursors = append(cursors, string((&client.CursorInfo{Shard: shard, LastKey: bytes.Repeat([]byte("k"), wire.MaxKeyBytes)}).GetCursor()))
	}
	storeCursors := func(credential string, groupCount int) (storedBytes int) {
		for index := range groupCount {
			heartbeat := &rootdiffv1.GroupHeartbeat{Group: fmt.Sprint(credential, index), Member: "a", Credential: credential, Cursors: cursors}
			require.NoError(t, coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, newTopology(shardCount), now)[0].Err)
		}
		return proto.Size(&peerpb.MetadataSnapshot{Groups: listRecords(coordinator, now)})
	}
	require.Less(t, storeCursors("dock", 16), maxExtraBytes*6/10)
	require.Greater(t, storeCursors("billing", 1), maxExtraBytesPerGroup)
}

func TestRecordSizeDoesNotDependOnPrefixes(t *testing.T) {
	h := newHarness(t, 1)
	prefixes := [][]byte{bytes.Repeat([]byte("a"), wire.MaxKeyBytes), bytes.Repeat([]byte("b"), wire.MaxKeyBytes)}
	heartbeat := &rootdiffv1.GroupHeartbeat{Member: "a", Prefixes: prefixes, StoresCursors: true, ProcessId: 1, NeedsLeases: true}
	lease, cursor := h.sendRequest(heartbeat).Assignment.Leases[0], replacePrefixes(buildCursor(0, 3), prefixes)
	receipt := wire.Receipt{LeaseID: lease.Id, BatchNumber: 1, Cursor: cursor}
	require.NoError(t, h.sendRequest(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Prefixes: prefixes, Cursors: []string{receipt.String()}}).Err)
	require.Less(t, proto.Size(h.table.ListRecords()[0]), 1000)
	require.Equal(t, cursor, h.sendRequest(heartbeat).Assignment.Leases[0].GetCursor())
}
