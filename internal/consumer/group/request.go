package group

import (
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
	// InstancePrefix starts the instance of a group in the list of consumers.
	InstancePrefix = "group"
	// maxCursorBytesPerGroup bounds the sum of a group's cursors, each of which repeats its prefixes in messages. A heartbeat with the
	// receipts of an ended and an active lease per shard has four times as much, and must fit in rpc.MaxMessageBytes.
	maxCursorBytesPerGroup = 3584 << 10
	// maxReplicatedCursorBytesPerGroup applies before wire.FormatVersion3, while a coordinator may replicate the prefixes too.
	maxReplicatedCursorBytesPerGroup = 1 << 20
	// minConfirmationLimitBytes applies to a group of any size, since a consumer may confirm the cursor of every batch in one call.
	minConfirmationLimitBytes = 4 << 20
	// cursorOverheadBytes is the size of a cursor without prefixes.
	cursorOverheadBytes = 96
)

// ID identifies a group. Members with other prefixes form another group, so a credential can affect only
// the groups whose keys it may read.
type ID struct{ Name, Instance string }

func getID(heartbeat *rootdiffv1.GroupHeartbeat) ID {
	return ID{heartbeat.Group, wire.DescribeInstance(InstancePrefix, heartbeat.Prefixes)}
}

func listShards(heartbeat *rootdiffv1.GroupHeartbeat, shardCount uint32) ([]uint32, error) {
	return wire.ShardSelection{Prefixes: heartbeat.Prefixes}.ListShards(shardCount)
}

// ValidateHeartbeat returns a copy of heartbeat that is within the limits and has sorted shards and normalized
// prefixes.
func ValidateHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat, topology *rootdiffv1.Topology) (*rootdiffv1.GroupHeartbeat, error) {
	name, member := heartbeat.Group, heartbeat.Member
	if name == "" || member == "" && !heartbeat.IsConfirmation || max(len(name), len(member)) > wire.MaxConsumerNameBytes || !utf8.ValidString(name) || !utf8.ValidString(member) {
		return nil, apierror.New(apierror.InvalidArgument, "group name and member have %d and %d bytes, expected UTF-8 of 1 to %d bytes", len(name), len(member), wire.MaxConsumerNameBytes)
	}
	if err := wire.ValidatePrefixes(heartbeat.Prefixes); err != nil {
		return nil, err
	}
	valid := &rootdiffv1.GroupHeartbeat{
		Group: strings.Clone(name), Member: strings.Clone(member), Prefixes: keyspace.NormalizePrefixes(heartbeat.Prefixes),
		IsLeaving: heartbeat.IsLeaving, NeedsKeepAlive: heartbeat.NeedsKeepAlive, IsConfirmation: heartbeat.IsConfirmation,
		StoresCursors: heartbeat.StoresCursors, NeedsLeases: heartbeat.NeedsLeases, RequestId: heartbeat.RequestId, IsDisconnected: heartbeat.IsDisconnected,
		IsConfirmationOptional: heartbeat.IsConfirmationOptional,
	}
	if err := checkCursorBytes(valid, slices.Concat(heartbeat.Cursors, heartbeat.FinalReceipts), topology); err != nil {
		return nil, err
	}
	if len(heartbeat.Shards) > 0 {
		var err error
		valid.Shards, err = wire.SelectShards(heartbeat.Shards, topology.ShardCount)
		if err != nil {
			return nil, err
		}
	}
	if len(heartbeat.OpenLeases) > int(topology.ShardCount) {
		return nil, apierror.New(apierror.InvalidArgument, "the heartbeat has %d open leases, expected at most %d", len(heartbeat.OpenLeases), topology.ShardCount)
	}
	for _, lease := range heartbeat.OpenLeases {
		valid.OpenLeases = append(valid.OpenLeases, &rootdiffv1.ShardLease{Shard: lease.Shard, Id: lease.Id})
	}
	for _, receipt := range heartbeat.FinalReceipts {
		_, err := validateReceipt(receipt, valid.Prefixes, topology)
		if err != nil {
			return nil, err
		}
		valid.FinalReceipts = append(valid.FinalReceipts, strings.Clone(receipt))
	}
	for _, cursor := range wire.SplitReceipts(heartbeat.Cursors) {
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
	shards, err := listShards(heartbeat, topology.ShardCount)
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
	groupLimitBytes := maxCursorBytesPerGroup
	if topology.FormatVersion < wire.FormatVersion3 {
		groupLimitBytes = maxReplicatedCursorBytesPerGroup
	}
	if err := wire.CheckSize(fmt.Sprintf("size in bytes of %d cursors with the group's prefixes", len(shards)), len(shards)*cursorBytes, groupLimitBytes); err != nil {
		return err
	}
	// A shard may have the receipts of three leases, with two cursors each.
	limitBytes := 6 * len(shards) * (cursorBytes + 2*wire.MaxKeyBytes)
	if heartbeat.IsConfirmation {
		limitBytes = max(limitBytes, minConfirmationLimitBytes)
	}
	return wire.CheckSize("size in bytes of the cursors", sentBytes, limitBytes)
}

func validateReceipt(text string, prefixes [][]byte, topology *rootdiffv1.Topology) (shard uint32, _ error) {
	receipt, err := wire.ParseReceipt(text)
	if err != nil {
		return 0, err
	}
	for _, cursor := range []string{receipt.Cursor, receipt.SafeCursor} {
		if cursor == "" {
			continue
		}
		shard, err := validateCursor(cursor, prefixes, topology)
		if err != nil {
			return 0, err
		}
		if shard != receipt.Shard {
			return 0, apierror.New(apierror.InvalidArgument, "cursor belongs to another shard: expected shard %d, actual %d", receipt.Shard, shard)
		}
	}
	return receipt.Shard, wire.ValidateShard(receipt.Shard, topology.ShardCount)
}

func validateCursor(cursor string, prefixes [][]byte, topology *rootdiffv1.Topology) (shard uint32, _ error) {
	info, err := client.ParseCursor(client.Cursor(cursor))
	switch {
	case err != nil:
		return 0, err
	case info.ClusterID != client.ClusterID(topology.ClusterId):
		return 0, apierror.New(apierror.Resnapshot, "shard %d: cursor belongs to another cluster: expected cluster %x, actual %s", info.Shard, topology.ClusterId, info.ClusterID)
	case info.ArePrefixesHashed && !info.CoversFilter(prefixes):
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: the cursor's prefixes do not cover the group's prefixes %q", info.Shard, prefixes)
	case !info.ArePrefixesHashed && !info.CoversFilter(prefixes):
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: cursor has the prefixes %q, which do not cover the group's prefixes %q", info.Shard, info.Prefixes, prefixes)
	case len(info.LastKey) > 0 && !keyspace.MatchesKey(prefixes, info.LastKey):
		// Stored cursors reach members that may read only the group's prefixes.
		return 0, apierror.New(apierror.InvalidArgument, "shard %d: cursor is from the middle of a wider diff, and holds a key outside the group's prefixes %q", info.Shard, prefixes)
	}
	return info.Shard, wire.ValidateShard(info.Shard, topology.ShardCount)
}
