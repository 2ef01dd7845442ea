package gateway

import (
	"context"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/client"
)

// EventSource reconnects by itself, with its original URL and the ID of the last event that it dispatched.
// A connection can end after any event, so every ID must describe the whole stream: a diff from an older
// cursor would miss the deletion of a key that was delivered since, and a watch would repeat positions.
//
// An ID is therefore the latest cursor of each of the stream's shards, in shard order and separated by
// commas. The element of a shard without a cursor is empty. If that list is too long to repeat in every
// event, the ID is severalShardsID, which identifies a reconnect that cannot be resumed.
const (
	severalShardsID        = "several-shards"
	maxResumableShardCount = 16
	// maxEventIDBytes fits the default header limit of common reverse proxies. It does not apply to one shard.
	maxEventIDBytes = 8000
)

var errNotResumable = newInvalidArgument("Last-Event-ID cannot resume several shards unless it has the cursors of all of them (at most %d shards and %d bytes); "+
	"open a new stream with the last cursor of each, or follow with allow_resnapshot and no cursor", maxResumableShardCount, maxEventIDBytes)

// eventIDs holds the position of one event stream.
type eventIDs struct {
	shards []uint32 // Sorted.
	// cursors is parallel to shards, or nil if there are more than maxResumableShardCount.
	cursors []string
	// summaryID is the ID when the cursors do not fit. vacatedID is that of a batch that clears a shard of a replaced
	// cluster. Those batches precede all others, so a reconnect between them must name the replaced cluster again.
	summaryID, vacatedID string
}

// resolveCursors is resumeCursors, except that the cursors of another cluster need not match shards, since its
// shard count may differ. The stream refuses them or starts new snapshots.
func (g *Gateway) resolveCursors(ctx context.Context, shards []uint32, queryCursors []string, lastEventID string) ([]string, error) {
	cursors, mismatch := resumeCursors(shards, queryCursors, lastEventID)
	if mismatch == nil {
		return cursors, nil
	}
	cursors = slices.DeleteFunc(strings.SplitN(lastEventID, ",", maxResumableShardCount), func(cursor string) bool { return cursor == "" })
	if len(cursors) == 0 {
		return nil, mismatch
	}
	var clusterIDs []client.ClusterID
	for _, cursor := range cursors {
		info, err := client.ParseCursor(client.Cursor(cursor))
		if err != nil {
			return nil, mismatch
		}
		clusterIDs = append(clusterIDs, info.ClusterID)
	}
	topology, err := g.client.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	if slices.Contains(clusterIDs, client.ClusterID(topology.ClusterId)) {
		return nil, mismatch
	}
	return cursors, nil
}

// resumeCursors returns the cursors at which a stream of shards starts: those of lastEventID, which are
// newer, or else queryCursors. It fails with errNotResumable if lastEventID does not cover shards.
func resumeCursors(shards []uint32, queryCursors []string, lastEventID string) ([]string, error) {
	if lastEventID == "" {
		return queryCursors, nil
	}
	elements := strings.SplitN(lastEventID, ",", len(shards)+1)
	if strings.HasPrefix(lastEventID, severalShardsID) || len(elements) != len(shards) {
		return nil, errNotResumable
	}
	var cursors []string
	for index, cursor := range elements {
		if cursor == "" {
			continue
		}
		info, err := client.ParseCursor(client.Cursor(cursor))
		if err != nil {
			return nil, err
		}
		if info.Shard != shards[index] {
			return nil, newInvalidArgument("Last-Event-ID belongs to another stream: cursor %d is for shard %d, expected shard %d", index, info.Shard, shards[index])
		}
		cursors = append(cursors, cursor)
	}
	return cursors, nil
}

// newEventIDs returns the position of a stream of shards that starts at cursors.
func newEventIDs(shards []uint32, cursors []string) (*eventIDs, error) {
	ids := &eventIDs{shards: shards, summaryID: severalShardsID, vacatedID: severalShardsID}
	if len(shards) > maxResumableShardCount {
		return ids, nil
	}
	cursorsByShard, err := indexCursors(cursors)
	for _, shard := range shards {
		ids.cursors = append(ids.cursors, string(cursorsByShard[shard]))
	}
	return ids, err
}

// appendID advances shard to cursor, and appends the "id" line of the event that delivers it.
func (i *eventIDs) appendID(buffer []byte, shard uint32, cursor client.Cursor) []byte {
	index, found := slices.BinarySearch(i.shards, shard)
	if !found {
		return appendIDLine(buffer, i.vacatedID)
	}
	if i.cursors == nil {
		return appendIDLine(buffer, i.summaryID)
	}
	i.cursors[index] = string(cursor)
	byteCount := 0
	for _, element := range i.cursors {
		byteCount += len(element) + len(",")
	}
	if len(i.cursors) > 1 && byteCount > maxEventIDBytes {
		return appendIDLine(buffer, i.summaryID)
	}
	return appendIDLine(buffer, strings.Join(i.cursors, ","))
}

func appendIDLine(buffer []byte, id string) []byte {
	return append(append(append(buffer, "id: "...), id...), '\n')
}
