package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestRestoredDiskDoesNotCompleteAMajorityThatMissedARevocation(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const gossipDuration = 20 * gossipInterval
		c := startCluster(t, 5, newSmallConfig())
		created, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
		require.NoError(t, err)
		c.waitUntilSettled()
		leader := c.getMetadataLeader()
		others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader })
		informed, restored, absent := others[0], others[1], others[2:]
		image := restored.copyDisk()
		require.NoError(t, image.RemoveAll("/marker/sync"))
		for _, node := range absent {
			node.stop()
		}
		_, err = leader.getAdmin().RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "reader"})
		require.NoError(t, err)
		for _, node := range c.listRunning() {
			node.stop()
		}

		restored.fs = image
		for _, node := range absent {
			node.start().waitUntilRunning()
		}
		for range 2 { // The log finds the disk old at the first start only.
			restored.stop()
			restored.start().waitUntilRunning()
			time.Sleep(gossipDuration)
			for _, node := range c.listRunning() {
				require.ErrorIs(t, node.agent.CheckTokenLease(), apierror.Unavailable)
			}
		}

		informed.start().waitUntilRunning()
		time.Sleep(gossipDuration)
		for _, node := range c.listRunning() {
			require.NoError(t, node.agent.CheckTokenLease())
			_, found := node.agent.LookupToken(created.Secret)
			require.False(t, found)
		}
	})
}

// checkLeftoverMarkerKeepsNoRevokedToken runs a node without its marker, and later restores the earlier disk and that marker
// beside the nodes that have missed a revocation. Those have seen the run only if isRunObserved.
func checkLeftoverMarkerKeepsNoRevokedToken(t *testing.T, isRunObserved bool) error {
	c := startCluster(t, 7, &rootdiffv1.ClusterConfig{ShardCount: 1})
	created, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "reader", Rights: []string{"read"}})
	require.NoError(t, err)
	c.waitUntilSettled()
	leader := c.getMetadataLeader()
	var voters, others []*testNode
	for _, node := range c.nodes {
		if !isHostedOn(leader.agent.getState().Metadata, node.getID()) {
			others = append(others, node)
		} else if node != leader {
			voters = append(voters, node)
		}
	}
	restored, absent := voters[0], append(others, voters[1])
	restored.stop()
	image := restored.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	require.NoError(t, restored.fs.RemoveAll("/marker/sync"))
	if isRunObserved {
		restored.start().waitUntilRunning()
		c.waitUntilSettled()
	}
	for _, node := range absent {
		node.stop()
	}
	if !isRunObserved {
		restored.start().waitUntilRunning()
	}
	c.waitUntil("the node has a lease", func() bool { return restored.agent.CheckTokenLease() == nil })
	_, err = leader.getAdmin().RevokeToken(c.newContext(testTimeout), &rootdiffv1.RevokeTokenRequest{Name: "reader"})
	require.NoError(t, err)
	for _, node := range c.listRunning() {
		_, found := node.agent.LookupToken(created.Secret)
		require.False(t, found)
		node.stop()
	}

	restored.fs = image
	for _, node := range append(absent, restored) {
		node.start().waitUntilRunning()
	}
	time.Sleep(20 * gossipInterval)
	restored.stop()
	restored.start().waitUntilRunning()
	time.Sleep(10 * gossipInterval)
	for _, node := range c.listRunning() {
		if node.agent.CheckTokenLease() == nil {
			return fmt.Errorf("%s renews its lease without a revocation that a majority had", node.address)
		}
	}
	return nil
}

func TestLeftoverMarkerDoesNotKeepARevokedToken(t *testing.T) {
	runInBubble(t, func(t *testing.T) { require.NoError(t, checkLeftoverMarkerKeepsNoRevokedToken(t, true)) })
}

// For all running nodes, this equals a plain restart of a majority that has never had the revocation.
func TestLeftoverMarkerOfAnUnobservedRunDoesNotKeepARevokedToken(t *testing.T) {
	runInBubble(t, func(t *testing.T) { require.NoError(t, checkLeftoverMarkerKeepsNoRevokedToken(t, false)) })
}

func startSoleReplicaCluster(t *testing.T, nodeCount int) *testCluster {
	c := newTestCluster(t)
	for range nodeCount {
		node := c.newNode()
		node.seeds = node.seeds[:1]
		node.start()
	}
	config := &rootdiffv1.ClusterConfig{ShardCount: 4, ReplicaCount: 1}
	_, err := c.nodes[0].getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{Config: config, NodeCount: uint32(nodeCount)})
	require.NoError(t, err)
	c.waitUntilSettled()
	return c
}

// checkRestoredNodeLeadsNothing drains restored, and starts it from image while all other nodes are down.
func (c *testCluster) checkRestoredNodeLeadsNothing(restored *testNode, image *vfs.MemFS) error {
	require.NoError(c.t, image.RemoveAll("/marker/sync"))
	_, err := restored.getAdmin().Drain(c.newContext(testTimeout), &rootdiffv1.DrainRequest{NodeId: restored.getID()})
	require.NoError(c.t, err)
	c.waitUntilSettled()
	require.Empty(c.t, restored.host.Load().ListGroups())
	for _, node := range c.nodes {
		node.stop()
	}
	restored.fs, restored.clusterID = image, restored.agent.GetIdentity().ClusterID // Without the ID it would not start at all.
	restored.start().waitUntilRunning()
	time.Sleep(10 * time.Second)
	groups := restored.host.Load().ListGroups()
	require.NotEmpty(c.t, groups)
	for _, group := range groups {
		if group.GetStatus().IsLeader {
			return fmt.Errorf("the restored node leads %s, which has moved to another node", nameGroup(group.GetID()))
		}
	}
	for _, node := range c.nodes {
		if node != restored {
			node.start().waitUntilRunning()
		}
	}
	c.waitUntilSettled()
	return nil
}

func TestRestoredNodeDoesNotForkSoleReplicasThatHaveMoved(t *testing.T) {
	for _, nodeCount := range []int{2, 4} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startSoleReplicaCluster(t, nodeCount)
				restored := c.getMetadataLeader()
				require.NoError(t, c.checkRestoredNodeLeadsNothing(restored, restored.copyDisk()))
			})
		})
	}
}

func TestRestoredNodeDoesNotForkSoleReplicasThatHaveMovedToAFormerlyDrainedNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startSoleReplicaCluster(t, 2)
		restored, drained := c.getMetadataLeader(), c.getFollower()
		setDrain := func(isCancelled bool) {
			_, err := restored.getAdmin().Drain(c.newContext(testTimeout), &rootdiffv1.DrainRequest{NodeId: drained.getID(), Cancel: isCancelled})
			require.NoError(t, err)
			c.waitUntilSettled()
		}
		setDrain(false)
		image := restored.copyDisk()
		setDrain(true)
		require.NoError(t, c.checkRestoredNodeLeadsNothing(restored, image))
	})
}

// The image equals the current disk of a cluster that still has one node.
func TestRestoredNodeDoesNotForkSoleReplicasThatHaveMovedToALaterNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startSoleReplicaCluster(t, 1)
		image := c.nodes[0].copyDisk()
		later := c.newNode()
		later.seeds = []string{c.nodes[0].address}
		later.start().waitUntilRunning()
		c.waitUntilSettled()
		c.nodes[0].seeds = []string{later.address} // Only --join can lead the restored node back to its cluster.
		require.NoError(t, c.checkRestoredNodeLeadsNothing(c.nodes[0], image))
	})
}

func TestSoleReplicasWaitForConfirmationAfterAllNodesHaveRebooted(t *testing.T) {
	for nodeCount := 1; nodeCount <= 4; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startSoleReplicaCluster(t, nodeCount)
				for _, node := range c.nodes {
					node.stop()
					require.NoError(t, node.fs.RemoveAll("/marker/sync"))
				}
				for _, node := range c.nodes {
					node.start().waitUntilRunning()
				}
				time.Sleep(10 * time.Second)
				status, admin := c.getStatus(), c.nodes[0].getAdmin()
				require.EqualValues(t, 4, status.LeaderlessShardCount)
				for _, node := range status.Nodes {
					require.Contains(t, node.DiskProofProblem, fmt.Sprintf("rootdiff node confirm-disk %d", node.Id))
					require.Contains(t, status.Problems, node.DiskProofProblem)
					_, err := admin.ConfirmDisk(c.newContext(testTimeout), &rootdiffv1.ConfirmDiskRequest{NodeId: node.Id})
					require.ErrorIs(t, err, apierror.ConditionFailed)
					require.ErrorContains(t, err, "/marker/sync")
					_, err = admin.ConfirmDisk(c.newContext(testTimeout), &rootdiffv1.ConfirmDiskRequest{NodeId: node.Id, IsMarkerDeleted: true})
					require.NoError(t, err)
				}
				require.Empty(t, c.waitUntilSettled().Problems)
			})
		})
	}
}
