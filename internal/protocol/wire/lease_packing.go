package wire

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// A heartbeat lists every lease of its member, and so does the answer. With one message per lease, their encoding would be most of
// the work of the member, its node and the coordinator. So the heartbeat travels as columns, and the answer as its difference from
// the heartbeat. Neither side keeps any state for that.

// The bits of PackedLeases.flags.
const (
	leaseFlagEnded = 1 << iota
	leaseFlagCaughtUp
	leaseFlagFailedBatch
)

// PackHeartbeat returns a shallow copy of heartbeat with PackedLeases in place of Leases.
func PackHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) *rootdiffv1.GroupHeartbeat {
	leases, count := heartbeat.Leases, len(heartbeat.Leases)
	packed := &rootdiffv1.PackedLeases{Shards: make([]uint32, count), IdDeltas: make([]int64, count), DeliveredPositions: make([]uint64, count),
		AnsweredBatchNumbers: make([]uint64, count), Flags: make([]byte, count)}
	var previousID uint64
	for index, lease := range leases {
		packed.Shards[index], packed.IdDeltas[index], previousID = lease.Shard, int64(lease.Id-previousID), lease.Id
		packed.DeliveredPositions[index], packed.AnsweredBatchNumbers[index] = lease.DeliveredPosition, lease.AnsweredBatchNumber
		if lease.IsEnded {
			packed.Flags[index] |= leaseFlagEnded
		}
		if lease.IsCaughtUp {
			packed.Flags[index] |= leaseFlagCaughtUp
		}
		if lease.HasFailedBatch {
			packed.Flags[index] |= leaseFlagFailedBatch
		}
	}
	request := new(rootdiffv1.GroupHeartbeat)
	source, target := heartbeat.ProtoReflect(), request.ProtoReflect()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	request.Leases, request.PackedLeases = nil, packed
	return request
}

// ClonePackedLeases validates the PackedLeases of heartbeat, which may be nil, and returns a copy that shares no memory with it.
func ClonePackedLeases(heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.PackedLeases, error) {
	packed := heartbeat.PackedLeases
	if packed == nil {
		return nil, nil
	}
	if len(heartbeat.Leases) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "both leases and packed_leases are set: expected at most one")
	}
	if lengths := listColumnLengths(packed); slices.Min(lengths) != slices.Max(lengths) {
		return nil, apierror.New(apierror.InvalidArgument, "the lists of packed_leases have the lengths %d, expected equal ones", lengths)
	}
	return &rootdiffv1.PackedLeases{Shards: slices.Clone(packed.Shards), IdDeltas: slices.Clone(packed.IdDeltas), Flags: slices.Clone(packed.Flags),
		DeliveredPositions: slices.Clone(packed.DeliveredPositions), AnsweredBatchNumbers: slices.Clone(packed.AnsweredBatchNumbers)}, nil
}

func listColumnLengths(packed *rootdiffv1.PackedLeases) []int {
	return []int{len(packed.Shards), len(packed.IdDeltas), len(packed.DeliveredPositions), len(packed.AnsweredBatchNumbers), len(packed.Flags)}
}

// UnpackHeartbeat sets the Leases of a heartbeat that has PackedLeases.
func UnpackHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat) {
	packed := heartbeat.PackedLeases
	if packed == nil {
		return
	}
	leases := make([]rootdiffv1.HeldLease, slices.Min(listColumnLengths(packed)))
	heartbeat.Leases = make([]*rootdiffv1.HeldLease, len(leases))
	var id uint64
	for index := range leases {
		lease, flags := &leases[index], packed.Flags[index]
		id += uint64(packed.IdDeltas[index])
		lease.Shard, lease.Id = packed.Shards[index], id
		lease.DeliveredPosition, lease.AnsweredBatchNumber = packed.DeliveredPositions[index], packed.AnsweredBatchNumbers[index]
		lease.IsEnded, lease.IsCaughtUp, lease.HasFailedBatch = flags&leaseFlagEnded != 0, flags&leaseFlagCaughtUp != 0, flags&leaseFlagFailedBatch != 0
		heartbeat.Leases[index] = lease
	}
}

// PackAssignment removes what the member knows from assignment, which may be nil, if heartbeat had PackedLeases. It follows UnpackHeartbeat.
func PackAssignment(heartbeat *rootdiffv1.GroupHeartbeat, assignment *rootdiffv1.GroupAssignment) {
	if heartbeat.PackedLeases == nil || len(assignment.GetShards()) == 0 {
		return
	}
	listedIDs := listLeaseIDs(heartbeat, assignment.Shards)
	assignment.Leases = slices.DeleteFunc(assignment.Leases, func(lease *rootdiffv1.ShardLease) bool {
		return lease.Cursor == nil && lease.Id == listedIDs[lease.Shard]
	})
	if slices.Equal(assignment.Shards, heartbeat.Shards) {
		assignment.Shards, assignment.HasSameShards = nil, true
	}
}

// UnpackAssignment is the inverse of PackAssignment. heartbeat is the argument of PackHeartbeat, and has sorted Shards.
func UnpackAssignment(heartbeat *rootdiffv1.GroupHeartbeat, assignment *rootdiffv1.GroupAssignment) {
	if assignment.HasSameShards {
		assignment.Shards, assignment.HasSameShards = heartbeat.Shards, false
	}
	if !heartbeat.StoresCursors || len(assignment.Leases) >= len(assignment.Shards) {
		return
	}
	listedIDs, sent := listLeaseIDs(heartbeat, assignment.Shards), assignment.Leases
	omitted := make([]rootdiffv1.ShardLease, len(assignment.Shards))
	assignment.Leases = make([]*rootdiffv1.ShardLease, len(assignment.Shards))
	for index, shard := range assignment.Shards {
		if len(sent) > 0 && sent[0].Shard == shard {
			assignment.Leases[index], sent = sent[0], sent[1:]
			continue
		}
		omitted[index].Shard, omitted[index].Id = shard, listedIDs[shard]
		assignment.Leases[index] = &omitted[index]
	}
}

// listLeaseIDs returns the ID of the last lease in heartbeat, or 0, indexed by shard, for at least the elements of shards.
func listLeaseIDs(heartbeat *rootdiffv1.GroupHeartbeat, shards []uint32) []uint64 {
	ids := make([]uint64, slices.Max(shards)+1)
	for _, lease := range heartbeat.Leases {
		if int(lease.Shard) < len(ids) {
			ids[lease.Shard] = lease.Id
		}
	}
	return ids
}
