package placement

import (
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// startForeignNode starts a cluster of one node at address, which c can dial but does not list.
func (c *testCluster) startForeignNode(address string) *testNode {
	node := (&testNode{cluster: c, address: address, fs: vfs.NewCrashableMem()}).start()
	c.t.Cleanup(node.stop)
	_, err := node.getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{Config: &rootdiffv1.ClusterConfig{ShardCount: 1, ReplicaCount: 1}})
	require.NoError(c.t, err)
	return node
}

func TestForeignDirectoryIsRefusedOnceTheNetworkIsUp(t *testing.T) {
	for _, foreignAddress := range []string{"foreign", "node3"} {
		t.Run(foreignAddress, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				foreign := c.startForeignNode(foreignAddress)
				foreign.stop()
				node := c.newNode()
				node.fs = foreign.fs
				c.faults.setFaults(faults{isInMinority: map[string]bool{node.address: true}})
				node.start()
				time.Sleep(5 * time.Second)
				require.Nil(t, node.host.Load())
				c.faults.setFaults(faults{})
				require.ErrorContains(t, node.waitForFailure(), "the data directory belongs to cluster")
			})
		})
	}
}

func TestReusedJoinAddressStopsNoNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		for _, node := range c.nodes {
			node.stop()
		}
		c.startForeignNode(c.nodes[0].address)
		for _, node := range c.nodes[1:] {
			node.start().waitUntilRunning()
			time.Sleep(5 * time.Second)
			require.Empty(t, node.failures)
		}
		added := c.addNode().waitUntilRunning()
		require.Equal(t, c.nodes[1].agent.GetIdentity().ClusterID, added.agent.GetIdentity().ClusterID)
	})
}

func TestMemberCannotTakeRunningMembersAddress(t *testing.T) {
	for name, reachableAddresses := range map[string][]string{"found_by_the_node": nil, "found_by_the_leader": {"node0"}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				node := c.nodes[2]
				node.stop()
				node.address, node.listenAddress, node.reachableAddresses = "node1", "node2", reachableAddresses
				require.ErrorContains(t, node.start().waitForFailure(), "is already running at node1")
				require.Equal(t, "node2", c.getStatus().Nodes[node.getID()-1].GrpcAddress)
			})
		})
	}
}

func TestMemberCannotTakeAliasOfRunningMembersAddress(t *testing.T) {
	for name, reachableAddresses := range map[string][]string{"found_by_the_node": nil, "found_by_the_leader": {"node0"}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				node := c.nodes[2]
				node.stop()
				c.mutex.Lock()
				c.listeners["alias"] = c.listeners["node1"]
				c.mutex.Unlock()
				node.address, node.listenAddress, node.reachableAddresses = "alias", "node2", reachableAddresses
				require.ErrorContains(t, node.start().waitForFailure(), "is already running at alias")
				require.Equal(t, "node2", c.getStatus().Nodes[node.getID()-1].GrpcAddress)
			})
		})
	}
}

func TestStoredIdentityImpliesNonEmptyLog(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		founder, member, _ := c.addNode(), c.addNode(), c.addNode()
		_, err := founder.getAdmin().Init(c.newContext(10*time.Second), &rootdiffv1.InitRequest{NodeCount: 9})
		require.ErrorContains(t, err, "3 of 9 have joined")

		// This process ends between joining and opening its log.
		config := member.agent.config
		config.FS, config.GRPCAddress = vfs.NewMem(), "interrupted"
		interrupted, err := NewAgent(config)
		require.NoError(t, err)
		_, err = interrupted.AwaitIdentity(c.newContext(testTimeout))
		interrupted.Close()
		require.NoError(t, err)
		membership, err := interrupted.directory.readMembership()
		require.NoError(t, err)

		member.stop()
		log, err := raftlog.Open(raftlog.Config{FS: member.fs, Directory: "/log", MarkerPath: "/marker/sync", Logger: config.Logger})
		require.NoError(t, err)
		defer log.Close()
		require.NotEqual(t, raftlog.Empty, log.GetDiskState())
		require.Nil(t, membership)
	})
}

func TestInitOutsideJoinListFoundsOneCluster(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		for range 5 {
			c.addNode()
		}
		response, err := c.nodes[3].getAdmin().Init(c.newContext(time.Minute), &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 5})
		require.NoError(t, err)
		require.EqualValues(t, 5, response.NodeCount)
	})
}

func TestRepeatedInitOutsideJoinListContinuesItsFirstAttempt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		for range 5 {
			c.addNode()
		}
		request := &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 5, RequestId: "repeated"}
		// The first attempt has founded the cluster, which node 3 has not yet joined.
		require.NoError(t, c.nodes[0].agent.foundCluster(c.newContext(time.Minute), request))
		response, err := c.nodes[3].getAdmin().Init(c.newContext(time.Minute), request)
		require.NoError(t, err)
		require.EqualValues(t, 5, response.NodeCount)
	})
}

func TestRepeatedInitBesideASilentFounderReachesAnotherMember(t *testing.T) {
	for name, header := range map[string]metadata.MD{"outside --join": nil, "as a --join node": metadata.Pairs(delegatedInitHeader, "true")} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				c.waitUntilSettled()
				request := &rootdiffv1.InitRequest{Config: newSmallConfig(), RequestId: c.nodes[2].agent.getState().InitRequestId}
				c.nodes[0].stop()
				c.nodes[1].stop() // Without a quorum, the new node cannot join.
				admin := c.addNode().getAdmin()
				_, err := admin.Init(metadata.NewIncomingContext(c.newContext(time.Minute), header), request)
				require.ErrorIs(t, err, apierror.Unavailable)
				request.RequestId = "another"
				_, err = admin.Init(metadata.NewIncomingContext(c.newContext(time.Minute), header), request)
				require.ErrorIs(t, err, apierror.ConditionFailed)
			})
		})
	}
}

func TestInitFailsIfAnotherRequestReplacesItsSettings(t *testing.T) {
	verifyReplacedInitFails(t, &rootdiffv1.ClusterConfig{ShardCount: 7})
}

func TestInitFailsIfAnotherRequestLowersItsNodeCount(t *testing.T) {
	verifyReplacedInitFails(t, newSmallConfig())
}

func verifyReplacedInitFails(t *testing.T, config *rootdiffv1.ClusterConfig) {
	runInBubble(t, func(t *testing.T) {
		c := newTestCluster(t)
		for range 3 {
			c.addNode()
		}
		admin, ctx, firstResult := c.nodes[0].getAdmin(), c.newContext(time.Minute), make(chan error, 1)
		go func() {
			_, err := admin.Init(ctx, &rootdiffv1.InitRequest{Config: config, NodeCount: 4})
			firstResult <- err
		}()
		c.waitUntil("the first request waits for a fourth node", func() bool {
			return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				leader := node.agent.leader.Load()
				return leader != nil && leader.initCallCount.Load() > 0
			})
		})
		_, err := admin.Init(ctx, &rootdiffv1.InitRequest{Config: newSmallConfig()})
		require.NoError(t, err)
		require.ErrorIs(t, <-firstResult, apierror.ConditionFailed)
	})
}

// unreadableFS refuses to open one file.
type unreadableFS struct {
	vfs.FS
	path string
}

func (f unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == f.path {
		return nil, fs.ErrPermission
	}
	return f.FS.Open(path, options...)
}

func TestOnlyDamageAdvisesEmptyingTheDirectory(t *testing.T) {
	disk := directory{vfs.NewMem(), "/placement"}
	require.NoError(t, disk.create())
	getStartError := func(fileSystem vfs.FS) string {
		_, err := NewAgent(Config{FS: fileSystem, Directory: disk.path})
		require.Error(t, err)
		return err.Error()
	}
	const advice = "empty the data directory"
	writeFilesInFormat(t, disk, wire.LatestFormatVersion+1, &peerpb.MembershipFile{}, membershipFileNames...)
	require.NotContains(t, getStartError(disk.fs), advice)
	for _, name := range membershipFileNames {
		file, err := disk.fs.Create("/placement/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NotContains(t, getStartError(unreadableFS{disk.fs, "/placement/membership"}), advice)
	require.Contains(t, getStartError(disk.fs), advice)
}

func TestReplacedProcessExitsWhenItReconnects(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		replaced := c.nodes[3]
		replaced.stop()
		successor := c.newNode()
		successor.address, successor.zone = replaced.address, replaced.zone
		successor.start().waitUntilRunning()
		require.Equal(t, replaced.getID(), successor.getID())

		// It cannot reach its own address, so it passes the check of its start, as one that has never stopped.
		replaced.listenAddress, replaced.reachableAddresses = "elsewhere", []string{"node0", "node1", "node2"}
		require.ErrorContains(t, replaced.start().waitForFailure(), "is already running at node3")
		require.Equal(t, successor.agent.GetIdentity().DiskID, getNode(c.nodes[0].agent.getState(), successor.getID()).DiskId)
		require.Empty(t, successor.failures)
	})
}
