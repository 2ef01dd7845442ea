package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// shardExtent says that a reader may have keys of the shards below endShard of one cluster. A follow that reconnects
// with new snapshots has it in place of severalShardsID, so that a restored cluster can clear the shards that it lacks.
type shardExtent struct {
	clusterID string // Hexadecimal.
	endShard  uint32
}

func (e shardExtent) formatEventID() string {
	return fmt.Sprintf("%s:%s:%d", severalShardsID, e.clusterID, e.endShard)
}

// parseShardExtent returns the extent of either form of event ID, or the zero value if eventID has none.
func parseShardExtent(eventID string) (extent shardExtent) {
	if suffix, found := strings.CutPrefix(eventID, severalShardsID+":"); found {
		clusterID, digits, _ := strings.Cut(suffix, ":")
		endShard, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || endShard > wire.MaxShardCount || len(clusterID) != 2*len(client.ClusterID{}) {
			return shardExtent{}
		}
		return shardExtent{clusterID, uint32(endShard)}
	}
	for _, cursor := range strings.SplitN(eventID, ",", maxResumableShardCount) {
		if info, err := client.ParseCursor(client.Cursor(cursor)); err == nil {
			extent = shardExtent{info.ClusterID.String(), max(extent.endShard, info.Shard+1)}
		}
	}
	return extent
}

// buildForeignCursors returns a cursor of no cluster for each shard of e that is not in the sorted followedShards.
// Follow clears those of them that can hold no selected key.
func (e shardExtent) buildForeignCursors(followedShards []uint32) (cursors []string) {
	for shard := range e.endShard {
		if _, isFollowed := slices.BinarySearch(followedShards, shard); !isFollowed {
			cursors = append(cursors, string((&client.CursorInfo{Shard: shard}).GetCursor()))
		}
	}
	return cursors
}
