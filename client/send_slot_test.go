package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestStreamSendsOncePerSlot(t *testing.T) {
	const ms = time.Millisecond
	require.Equal(t, 7*ms, sendSlot{}.getNextAfter(7*ms))
	for sentAt, expected := range map[time.Duration]time.Duration{60 * ms: 75 * ms, 94 * ms: 115 * ms, 95 * ms: 115 * ms, 96 * ms: 115 * ms, 1010 * ms: 1015 * ms} {
		require.Equal(t, expected, sendSlot{at: 95 * ms, period: 20 * ms}.getNextAfter(sentAt), "sent at %s", sentAt)
	}
}

func TestGetsTravelWithRecentWritesToABusyNode(t *testing.T) {
	now := getMonotonicTime()
	for name, test := range map[string]struct {
		slot         sendSlot
		field        protowire.Number
		batchCount   int
		expectedLane lane
	}{
		"overloaded node":     {sendSlot{now + time.Hour, minSharedSlotPeriod}, readsField, 1, writeLane},
		"busy node":           {sendSlot{now + time.Hour, minSharedSlotPeriod / 2}, readsField, 1, readLane},
		"main writer":         {sendSlot{now + time.Hour, minSharedSlotPeriod / 2}, readsField, minSharedBatchCount, writeLane},
		"quiet node":          {sendSlot{now + time.Hour, 0}, readsField, minSharedBatchCount, readLane},
		"writes have stopped": {sendSlot{now - writeAgePeriod, minSharedSlotPeriod}, readsField, 1, readLane},
		"root":                {sendSlot{now + time.Hour, minSharedSlotPeriod}, rootsField, 1, readLane},
	} {
		n := &node{cluster: new(cluster)}
		n.cluster.isMonitorArmed.Store(true)
		n.exchanges[writeLane], n.exchanges[readLane] = &exchange{node: n, lane: writeLane, slot: test.slot, lastAttemptCount: test.batchCount}, &exchange{node: n, lane: readLane}
		require.Nil(t, n.exchanges[readLane].enqueue(nil, &readCall{field: test.field}))
		require.Len(t, n.exchanges[test.expectedLane].queuedReads, 1, name)
		require.Empty(t, n.exchanges[writeLane+readLane-test.expectedLane].queuedReads, name)
	}
}
