package placement

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func writeFilesInFormat(t *testing.T, d directory, formatVersion byte, contents proto.Message, names ...string) {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, contents)
	require.NoError(t, err)
	for _, name := range names {
		file, err := d.fs.Create(d.fs.PathJoin(d.path, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// stopInFormat stops all nodes, and leaves their metadata as a program of formatVersion would.
func (c *testCluster) stopInFormat(formatVersion uint32) {
	c.waitUntilSettled()
	require.NoError(c.t, c.getMetadataLeader().agent.leader.Load().mutate(c.t.Context(), func(d *draft) error {
		d.FormatVersion, d.isChanged = formatVersion, true
		return nil
	}))
	c.waitUntilSettled()
	for _, node := range c.nodes {
		node.stop()
	}
}

func TestFirstLeaderMigratesTheMetadataOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		c.stopInFormat(wire.FormatVersion3)
		expectedVersion := c.nodes[0].agent.getState().Version + 1
		for range 2 {
			for _, node := range c.nodes {
				node.start()
			}
			require.True(t, isMigrated(c.getMetadataLeader().agent.getState()))
			status := c.waitUntilSettled()
			require.EqualValues(t, wire.LatestFormatVersion, status.FormatVersion)
			require.Equal(t, expectedVersion, status.TopologyVersion)
			for _, node := range c.nodes {
				node.stop()
				membership, err := node.agent.directory.readMembership()
				require.NoError(t, err)
				require.True(t, isMigrated(membership.State))
			}
		}
	})
}

func TestCopyWithoutHoldsIsUnconfirmedUntilTheMigration(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		require.NoError(t, c.getMetadataLeader().agent.leader.Load().mutate(t.Context(), func(d *draft) error {
			d.Holds, d.isChanged = &peerpb.HoldSet{Version: d.Version, Records: []*peerpb.HoldRecord{{Name: "billing", LimitMs: 1 << 40}}}, true
			return nil
		}))
		c.stopInFormat(wire.FormatVersion2)
		for _, node := range c.nodes {
			// A program of format version 1 drops these fields, and keeps the state's version.
			membership, err := node.agent.directory.readMembership()
			require.NoError(t, err)
			membership.State.Holds, membership.State.FormatVersion = nil, 0
			writeFilesInFormat(t, node.agent.directory, wire.FormatVersion1, membership, membershipFileNames...)
			node.start()
		}
		for _, node := range c.nodes {
			var policy wire.RetentionPolicy
			c.waitUntil("the retention is confirmed", func() bool {
				policy = node.agent.GetRetention()
				return !policy.ConfirmedAt.IsZero()
			})
			require.NotZero(t, policy.Holds.Version)
		}
	})
}
