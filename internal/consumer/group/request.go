package group

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxCursorBytesPerGroup bounds the sum of a group's cursors, each of which repeats its prefixes in messages. A heartbeat with the
	// receipts of several leases per shard must fit in rpc.MaxMessageBytes.
	maxCursorBytesPerGroup = 3584 << 10
	// minConfirmationLimitBytes applies to a group of any size, since a consumer may confirm the cursor of every batch in one call.
	minConfirmationLimitBytes = 4 << 20
	// cursorOverheadBytes is the size of a cursor without prefixes.
	cursorOverheadBytes = 96
)

// maxLeasesPerShard counts an ended, an active and a granted one.
const maxLeasesPerShard = 3

func listShards(prefixes [][]byte, shardCount uint32) ([]uint32, error) {
	return wire.ShardSelection{Prefixes: prefixes}.ListShards(shardCount)
}

// getShardLimit returns a number above each shard that a group may have, including those that a restore has vacated.
func getShardLimit(topology *rootdiffv1.Topology) uint32 {
	return slices.Max(append([]uint32{topology.ShardCount}, topology.FormerShardCounts...))
}

// ValidateHeartbeat returns a copy of heartbeat that is within the limits and has sorted shards and normalized
// prefixes.
func ValidateHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat, topology *rootdiffv1.Topology) (*rootdiffv1.GroupHeartbeat, error) {
	name, member := heartbeat.Group, heartbeat.Member
	lacksMember := member == "" && (!heartbeat.IsConfirmation || heartbeat.IsLeaving)
	if name == "" || lacksMember || max(len(name), len(member)) > wire.MaxConsumerNameBytes || !utf8.ValidString(name) || !utf8.ValidString(member) {
		return nil, apierror.New(apierror.InvalidArgument, "group name and member have %d and %d bytes, expected UTF-8 of 1 to %d bytes",
			len(name), len(member), wire.MaxConsumerNameBytes)
	}
	if err := cmp.Or(wire.ValidatePrefixes(heartbeat.Prefixes), wire.ValidateConsumerName("run ID", heartbeat.RunId)); err != nil {
		return nil, err
	}
	valid := &rootdiffv1.GroupHeartbeat{
		Group: strings.Clone(name), Member: strings.Clone(member), Prefixes: keyspace.NormalizePrefixes(heartbeat.Prefixes),
		IsLeaving: heartbeat.IsLeaving, NeedsKeepAlive: heartbeat.NeedsKeepAlive, IsConfirmation: heartbeat.IsConfirmation,
		IsConfirmationOptional: heartbeat.IsConfirmationOptional, IsStalled: heartbeat.IsStalled, ReplacedProcessId: heartbeat.ReplacedProcessId,
		IsStandbyOnly: heartbeat.IsStandbyOnly, RunId: strings.Clone(heartbeat.RunId), ProcessId: heartbeat.ProcessId,
	}
	if heartbeat.StoresCursors {
		if heartbeat.ProcessId == 0 {
			return nil, apierror.New(apierror.InvalidArgument, "stores_cursors is set: expected a process_id other than 0")
		}
		valid.StoresCursors, valid.HasFencedSink = true, heartbeat.HasFencedSink
		valid.AnswerCount, valid.DefersConfirmation = heartbeat.AnswerCount, heartbeat.DefersConfirmation
		valid.NeedsLeases, valid.IsLast = heartbeat.NeedsLeases, heartbeat.IsLast
	}
	shardLimit := getShardLimit(topology)
	err := cmp.Or(checkCursorBytes(valid, heartbeat.Cursors, topology),
		wire.CheckSize("lease count", len(heartbeat.Leases)+len(heartbeat.PackedLeases.GetShards()), maxLeasesPerShard*int(shardLimit)))
	if err == nil {
		valid.PackedLeases, err = wire.ClonePackedLeases(heartbeat)
	}
	if err == nil && len(heartbeat.Shards) > 0 {
		valid.Shards, err = wire.SelectShards(heartbeat.Shards, shardLimit)
	}
	if err != nil {
		return nil, err
	}
	if count := len(heartbeat.IdleShards); count != len(heartbeat.IdleGenerations) || count > int(shardLimit) {
		return nil, apierror.New(apierror.InvalidArgument, "there are %d idle shards and %d idle generations, expected equal counts of at most %d", count,
			len(heartbeat.IdleGenerations), shardLimit)
	}
	valid.IdleShards, valid.IdleGenerations = slices.Clone(heartbeat.IdleShards), slices.Clone(heartbeat.IdleGenerations)
	for _, lease := range heartbeat.Leases {
		valid.Leases = append(valid.Leases, &rootdiffv1.HeldLease{Shard: lease.Shard, Id: lease.Id, DeliveredPosition: lease.DeliveredPosition,
			IsEnded: lease.IsEnded, IsCaughtUp: lease.IsCaughtUp, HasFailedBatch: lease.HasFailedBatch})
	}
	for _, cursor := range heartbeat.Cursors {
		validate := validateCursor
		if wire.IsReceipt(cursor) {
			validate = validateReceipt
		}
		// A member may have loaded a cursor that its next read replaces with a snapshot. That must not end its lease.
		if _, err := validate(cursor, valid.Prefixes, topology); err == nil {
			valid.Cursors = append(valid.Cursors, strings.Clone(cursor))
		} else if heartbeat.IsConfirmation || heartbeat.StoresCursors {
			return nil, err
		}
	}
	return valid, nil
}

func checkCursorBytes(heartbeat *rootdiffv1.GroupHeartbeat, cursors []string, topology *rootdiffv1.Topology) error {
	shards, err := listShards(heartbeat.Prefixes, topology.ShardCount)
	if err != nil {
		return err
	}
	cursorBytes, sentBytes := cursorOverheadBytes, 0
	for _, prefix := range heartbeat.Prefixes {
		cursorBytes += (len(prefix) + 2) * 4 / 3
	}
	for _, cursor := range cursors {
		sentBytes += len(cursor)
	}
	err = wire.CheckSize(fmt.Sprintf("size in bytes of %d cursors with the group's prefixes", len(shards)), len(shards)*cursorBytes, maxCursorBytesPerGroup)
	if err != nil {
		return err
	}
	limitBytes := maxLeasesPerShard * len(shards) * (cursorBytes + 2*wire.MaxKeyBytes)
	if heartbeat.IsConfirmation || heartbeat.StoresCursors && len(topology.FormerShardCounts) > 0 {
		limitBytes = max(limitBytes, minConfirmationLimitBytes)
	}
	return wire.CheckSize("size in bytes of the cursors", sentBytes, limitBytes)
}

func validateReceipt(text string, prefixes [][]byte, topology *rootdiffv1.Topology) (shard uint32, _ error) {
	receipt, err := wire.ParseReceipt(text)
	if err != nil {
		return 0, err
	}
	shard, err = validateCursor(receipt.Cursor, prefixes, topology)
	if err == nil && shard != receipt.Shard {
		err = apierror.New(apierror.InvalidArgument, "cursor belongs to another shard: expected shard %d, actual %d", receipt.Shard, shard)
	}
	return shard, err
}

func validateCursor(cursor string, prefixes [][]byte, topology *rootdiffv1.Topology) (shard uint32, _ error) {
	info, err := client.ParseCursor(client.Cursor(cursor))
	switch {
	case err != nil:
		return 0, err
	case info.ClusterID != client.ClusterID(topology.ClusterId):
		return 0, apierror.New(apierror.Resnapshot, "shard %d: cursor belongs to another cluster: expected cluster %x, actual %s", info.Shard,
			topology.ClusterId, info.ClusterID)
	case info.ArePrefixesHashed && !info.CoversFilter(prefixes):
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: the cursor's prefixes do not cover the group's prefixes %q", info.Shard, prefixes)
	case !info.ArePrefixesHashed && !info.CoversFilter(prefixes):
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: cursor has the prefixes %q, which do not cover the group's prefixes %q", info.Shard,
			info.Prefixes, prefixes)
	case len(info.LastKey) > 0 && !keyspace.MatchesKey(prefixes, info.LastKey):
		// Stored cursors reach members that may read only the group's prefixes.
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: cursor is from the middle of a wider diff, and holds a key outside the group's prefixes %q", info.Shard, prefixes)
	}
	return info.Shard, wire.ValidateShard(info.Shard, getShardLimit(topology))
}
