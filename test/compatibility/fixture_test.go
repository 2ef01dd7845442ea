// Package compatibility tests that this version opens the data directories, cursors and backups
// that earlier versions wrote. See README.md.
package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A fixture is a ZIP archive of the directories node1 to node3, a backup, and the expectations.
const (
	nodeCount            = 3
	shardCount           = 2
	backupDirectoryName  = "backup"
	expectationsFileName = "expectations.json"

	// The token may read the keys with tokenPrefix.
	tokenPrefix = "parcel/"
	// idempotentKey and sessionKey were each written once with onceValue, and then overwritten.
	idempotentKey, sessionKey = "once/idempotent", "once/session"
	onceValue                 = "first"
)

// expectations is what the fixture's cluster returned. Released fixtures contain it as JSON, so its
// fields are never renamed.
type expectations struct {
	// States is indexed by time and then by shard. The last is the state of the nodes and the backup.
	States [][]shardState
	// Resumptions are cursors of shard 0 that belong to a diff that was interrupted or filtered.
	Resumptions []resumption
	TokenSecret string
	// The results of the writes to idempotentKey and sessionKey.
	IdempotentResult client.WriteResult
	SessionResult    wire.Position
}

type shardState struct {
	Cursor   client.Cursor
	Root     tree.Hash
	Contents map[string]string
}

// resumption is a consumer's cursor, its copy, and its copy after the next diff from that cursor.
type resumption struct {
	Name          string
	Cursor        client.Cursor
	Prefixes      [][]byte
	Before, After map[string]string
}

func TestMain(m *testing.M) { clustertest.Main(m) }

// applyChanges fails the test unless each change fits contents, its old value included.
func applyChanges(t *testing.T, contents map[string]string, changes []client.Change) {
	for _, change := range changes {
		key := string(change.Key)
		before, found := contents[key]
		require.Equal(t, change.Kind != client.ChangeAdd, found, "%s of key %q", change.Kind, key)
		require.Equal(t, before, string(change.OldValue), "old value of key %q", key)
		require.NotEqual(t, before, string(change.Value), "%s of key %q changes nothing", change.Kind, key)
		contents[key] = string(change.Value)
		if change.Kind == client.ChangeDelete {
			delete(contents, key)
		}
	}
}

func sendIdempotentWrite(t *testing.T, c *scenarios.Cluster) client.WriteResult {
	result, err := c.Client.Put(t.Context(), []byte(idempotentKey), []byte(onceValue), client.WithIdempotencyKey("fixture"))
	require.NoError(t, err)
	return result
}

// sendSessionWrite sends the first write of a fixed session to the leader, and returns its position.
func sendSessionWrite(t *testing.T, c *scenarios.Cluster) (position wire.Position) {
	shard, err := c.Client.Locate(t.Context(), []byte(sessionKey))
	require.NoError(t, err)
	write := &wire.ShardWrite{ID: 1, Shard: shard, Command: wire.Command{Session: wire.SessionID([]byte("fixture session.")), Sequence: 1,
		Transactions: wire.AppendTransaction(nil, 0, []wire.Operation{{Kind: wire.OperationPut, Key: []byte(sessionKey), Value: []byte(onceValue)}})}}
	scenarios.WaitUntil(t, scenarios.Timeout, func() (err error) {
		position, err = c.SendShardWrite(c.FindNodeIndex(c.ListRoots()[shard].Leader), write)
		return err
	})
	return position
}
