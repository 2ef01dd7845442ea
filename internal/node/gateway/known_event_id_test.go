package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// A restored cluster can learn the shards that it must clear only from Last-Event-ID.
func TestEventIDOfManyShardsNamesTheShardsThatARestoreRemoves(t *testing.T) {
	buildIDLine := func(shardCount uint32) string {
		shards, err := wire.SelectShards(nil, shardCount)
		require.NoError(t, err)
		ids, err := newEventIDs(shards, nil)
		require.NoError(t, err)
		return string(ids.appendID(nil, 0, (&client.Doorbell{}).Cursor()))
	}
	var violation error
	if line := buildIDLine(20); line == buildIDLine(24) {
		violation = fmt.Errorf("streams of 20 and 24 shards both send %q", line)
	}
	knownbug.ExpectFailure(t, "app3-6", violation)
}
