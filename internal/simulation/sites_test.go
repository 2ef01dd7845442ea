//go:build simulation

package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

const siteRoundTrip = 80 * time.Millisecond

// twoSites is a cluster with the sites a and b, under a lossWorkload.
type twoSites struct {
	*lossWorkload
	// indexes has the nodes of each site.
	indexes map[string][]int
}

func getOtherSite(site string) string { return map[string]string{"a": "b", "b": "a"}[site] }

// startSiteNodes also returns the node indexes of each site.
func startSiteNodes(t *testing.T, config Config) (*Cluster, map[string][]int) {
	sites := []string{"aaabbb", "aaaabbb", "aaabbbb"}[GetSeed()%3]
	config.NodeCount, config.Sites = len(sites), strings.Split(sites, "")
	cluster, indexes := StartCluster(t, config), map[string][]int{}
	for index, site := range config.Sites {
		indexes[site] = append(indexes[site], index)
	}
	cluster.GetNetwork().SetDistance(indexes["a"], indexes["b"], siteRoundTrip)
	return cluster, indexes
}

// startTwoSites returns once b is a complete standby site.
func startTwoSites(t *testing.T, config Config) *twoSites {
	cluster, indexes := startSiteNodes(t, config)
	s := &twoSites{startLossWorkload(t, cluster), indexes}
	s.requireSites("a", "")
	s.setStandbySite("b")
	s.requireSites("a", "b")
	s.startFollower("standby-only", client.FollowOptions{StandbyOnly: true})
	s.startFollower("standby-only exclusive", client.FollowOptions{StandbyOnly: true, Group: "standby-exclusive", GroupMember: "only", StoreCursors: true})
	s.startFollower("standby-only fenced", client.FollowOptions{StandbyOnly: true, Group: "standby-fenced", StoreCursors: true, FencedSink: true})
	time.Sleep(12 * time.Second) // The standby site gets a stored cursor for each shard.
	return s
}

func (s *twoSites) setStandbySite(site string) {
	s.cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{StandbySite: &site})
		return err
	})
}

func (s *twoSites) switchOver(site string) {
	s.cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.SwitchOver(ctx, &rootdiffv1.SwitchOverRequest{Site: site})
		return err
	})
}

// getStatus asks the first node of site.
func (s *twoSites) getStatus(site string) *rootdiffv1.StatusResponse {
	connection, err := s.cluster.DialNode(s.indexes[site][0])
	require.NoError(s.t, err)
	defer connection.Close()
	status, err := rootdiffv1.NewAdminClient(connection).Status(s.t.Context(), &rootdiffv1.StatusRequest{AllShards: true})
	require.NoError(s.t, err)
	return status
}

// requireSites waits until all votes and roles are in primarySite, and all standby replicas in standbySite.
func (s *twoSites) requireSites(primarySite, standbySite string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		status := s.getStatus(primarySite)
		require.True(t, status.IsHealthy, "%v", status)
		require.Equal(t, []string{primarySite, standbySite}, []string{status.Config.PrimarySite, status.Config.StandbySite})
		require.Zero(t, status.Standby.GetSwitchingGroupCount()+status.MovingShardCount)
		require.Less(t, status.Standby.GetLagMs(), uint64(1000))
		siteByID := map[uint32]string{}
		for _, node := range status.Nodes {
			siteByID[node.Id] = node.Site
			require.True(t, node.IsLive && (node.Site == primarySite || !node.IsRelay && !node.IsMetadataVoter), "%v", node)
		}
		for _, group := range append(status.Shards, status.Metadata) {
			expectedCount := min(len(standbySite), 1)
			if group == status.Metadata {
				expectedCount *= 3
			}
			require.Len(t, group.StandbyNodeIds, expectedCount)
			require.False(t, slices.ContainsFunc(group.NodeIds, func(id uint32) bool { return siteByID[id] != primarySite }), "%v", group)
			require.False(t, slices.ContainsFunc(group.StandbyNodeIds, func(id uint32) bool { return siteByID[id] != standbySite }), "%v", group)
		}
	}, 2*time.Minute, time.Second)
}

// newLoss prepares the loss of site.
func (s *twoSites) newLoss(site string) *quorumLoss {
	loss := newQuorumLoss(s.t, s.cluster, func(status *rootdiffv1.StatusResponse) (ids []uint32) {
		for _, node := range status.Nodes {
			if node.Site == site {
				ids = append(ids, node.Id)
			}
		}
		return ids
	})
	loss.request = &rootdiffv1.RecoverRequest{LostSite: site}
	return loss
}

func (s *twoSites) cutLink() { s.cluster.GetNetwork().Partition(s.indexes["a"], s.indexes["b"]) }

// getPositions returns those of a follower's copies.
func (s *twoSites) getPositions(name string) (positions []client.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, copied := range s.copies[name] {
		positions = append(positions, copied.position)
	}
	return positions
}

// requireNoResnapshot applies to the followers whose name starts with prefix.
func (s *twoSites) requireNoResnapshot(prefix string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, copies := range s.copies {
		for shard, copied := range copies {
			assert.True(s.t, !strings.HasPrefix(name, prefix) || copied.snapshotCount == 1, "%s: shard %d has had %d snapshots", name, shard, copied.snapshotCount)
		}
	}
}

// getLongestWriteGap returns the longest time between two acknowledgements of a shard since start.
func (s *twoSites) getLongestWriteGap(start time.Time) (longest time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, times := range s.acknowledgedAt {
		previous := start
		for _, acknowledgedAt := range append(slices.Clone(times), time.Now()) {
			if acknowledgedAt.After(previous) {
				longest, previous = max(longest, acknowledgedAt.Sub(previous)), acknowledgedAt
			}
		}
	}
	return longest
}

// The primary site loses its power. After the failback it is cut off, keeps acknowledging writes, and returns.
func TestStandbySiteReplacesALostPrimary(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s := startTwoSites(t, Config{})
		loss := s.newLoss("a")
		_, err := loss.callRecover(loss.request)
		require.ErrorIs(t, err, apierror.ConditionFailed, "site a answers")
		endLossPeriod := s.beginLossPeriod()
		_, err = s.cluster.CutPower(t.Context(), loss.lost)
		require.NoError(t, err)
		endLossPeriod()
		lostAt := time.Now()
		loss.requireRecovery()
		time.Sleep(20 * time.Second)
		require.Less(t, s.getLongestWriteGap(lostAt), 15*time.Second)
		s.requireSites("b", "")
		require.Empty(t, loss.requireRecovery().Groups, "a repetition")

		loss.replaceLostNodes()
		s.setStandbySite("a")
		s.requireSites("b", "a")
		s.switchOver("a")
		s.requireSites("a", "b")

		loss, endLossPeriod = s.newLoss("a"), s.beginLossPeriod()
		loss.divergeHistories()
		endLossPeriod()
		loss.requireRecovery()
		time.Sleep(5 * time.Second) // A client uses the lost nodes until it has the new topology.
		loss.returnLostNodes()
		s.requireSites("b", "")
		require.Positive(t, s.finish())
		s.requireNoResnapshot("standby-only")
	})
}

// The link is cut or slow for longer than the repair grace, and than the log reaches. Nodes restart meanwhile.
func TestFaultsOfTheStandbySiteLeaveThePrimaryAlone(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s := startTwoSites(t, Config{RepairGrace: 10 * time.Second})
		before, startedAt := s.getStatus("a"), time.Now()
		s.cutLink()
		time.Sleep(3 * time.Second)
		stalledPositions := s.getPositions("standby-only")
		for range 150 {
			value := make([]byte, 32<<10)
			for index := range value {
				value[index] = byte(rand.Uint32())
			}
			_, err := s.store.Put(t.Context(), []byte(s.tags[rand.IntN(len(s.tags))]+"/large"), value)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, stalledPositions, s.getPositions("standby-only"))
		for _, site := range []string{"a", "b"} {
			status := s.getStatus(site)
			require.False(t, status.IsHealthy)
			require.Zero(t, status.UnderReplicatedShardCount)
			require.InDelta(t, time.Since(startedAt).Milliseconds(), status.Standby.LagMs, 4000, "the lag according to site %s", site)
		}
		s.cluster.GetNetwork().Heal()
		for _, index := range s.indexes["b"] {
			s.cluster.GetNetwork().SetDelay(index, 700*time.Millisecond)
			s.cluster.GetNetwork().SetLoss(index, 10)
		}
		time.Sleep(15 * time.Second)
		s.cluster.GetNetwork().Heal()
		s.requireSites("a", "b")
		require.Less(t, s.getLongestWriteGap(startedAt), 400*time.Millisecond)
		for shard, after := range s.getStatus("a").Shards {
			require.Equal(t, before.Shards[shard].NodeIds, after.NodeIds)
			require.Equal(t, before.Shards[shard].Leader, after.Leader)
		}

		// A rebooted voter needs no answer from the standby site, and a rebooted standby node keeps its replicas while it waits.
		s.cutLink()
		rebooted := []int{s.indexes["a"][1], s.indexes["b"][1]}
		_, err := s.cluster.CutPower(t.Context(), rebooted)
		require.NoError(t, errors.Join(err, s.cluster.Restart(rebooted[0]), s.cluster.Restart(rebooted[1])))
		time.Sleep(8 * time.Second)
		status := s.getStatus("a")
		require.Zero(t, status.UnderReplicatedShardCount+status.LeaderlessShardCount)
		s.cluster.GetNetwork().Heal()
		s.cluster.Kill(s.indexes["b"][2])
		require.NoError(t, errors.Join(s.cluster.GetDisk(s.indexes["b"][2]).Erase(), s.cluster.Restart(s.indexes["b"][2])))
		time.Sleep(3 * time.Second)
		s.requireSites("a", "b")

		loss := s.newLoss("b")
		loss.killLostNodes()
		require.Empty(t, loss.requireRecovery().Groups)
		s.requireSites("a", "")
		require.Zero(t, s.finish())
		s.requireNoResnapshot("")
	})
}

func TestSwitchoverLosesNothing(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s := startTwoSites(t, Config{ShardCount: 8})
		startedAt := time.Now()
		s.switchOver("b")
		s.requireSites("b", "a")
		require.Less(t, s.getLongestWriteGap(startedAt), 2*time.Second)

		// The way back is reversed twice, and meets a kill and a cut link.
		for _, site := range []string{"a", "b", "a"} {
			s.switchOver(site)
			time.Sleep(rand.N(4 * time.Second))
		}
		require.NoError(t, s.cluster.Restart(rand.IntN(len(s.cluster.ListNodes()))))
		time.Sleep(rand.N(2 * time.Second))
		s.cutLink()
		time.Sleep(5 * time.Second)
		s.cluster.GetNetwork().Heal()
		s.requireSites("a", "b")
		require.Zero(t, s.finish())
		s.requireNoResnapshot("")
	})
}

// Either site is lost at some point of a switchover. Two commands then run at once, and a survivor loses its power during them.
func TestSiteLossDuringASwitchover(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s, lostSite := startTwoSites(t, Config{ShardCount: 8}), []string{"a", "b"}[GetSeed()%2]
		loss := s.newLoss(lostSite)
		s.switchOver("b")
		time.Sleep(rand.N(6 * time.Second))
		endLossPeriod := s.beginLossPeriod()
		s.cutLink()
		time.Sleep(rand.N(2 * time.Second))
		s.cluster.GetNetwork().Partition(loss.lost, []int{linkfault.Clients})
		time.Sleep(time.Second)
		endLossPeriod()
		loss.killLostNodes()

		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() { _, _ = loss.callRecover(loss.request) }) // Either may fail.
		}
		time.Sleep(2*time.Second + rand.N(time.Second))
		victim := loss.survivors[rand.IntN(len(loss.survivors))]
		_, err := s.cluster.CutPower(t.Context(), []int{victim})
		require.NoError(t, errors.Join(err, s.cluster.Restart(victim)))
		calls.Wait()
		time.Sleep(3 * time.Second)
		// A group that keeps its majority needs the proof of that disk, which the lost voters cannot give.
		for _, node := range loss.status.Nodes {
			if loss.getIndex(node.Id) == victim {
				loss.confirmDisk(node.Id)
			}
		}
		time.Sleep(2 * time.Second)
		loss.requireRecovery()
		s.requireSites(getOtherSite(lostSite), "")
		s.finish()
		s.requireNoResnapshot("standby-only")
	})
}

// The primary site loses most of its nodes. The standby replica has the longest log of some groups, and serves until they are back.
func TestLostQuorumOfThePrimarySite(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		s := startTwoSites(t, Config{})
		loss := newQuorumLoss(t, s.cluster, selectFirstShardMajority)
		lastIndex := loss.getIndex(loss.status.Shards[0].NodeIds[2])
		s.cluster.GetNetwork().Partition(loss.lost, []int{lastIndex})
		time.Sleep(3 * time.Second)
		endLossPeriod := s.beginLossPeriod()
		loss.killLostNodes()
		endLossPeriod()
		s.cluster.GetNetwork().Heal()
		groups := loss.requireRecovery().Groups
		first := groups[slices.IndexFunc(groups, func(group *rootdiffv1.GroupRecovery) bool { return !group.IsMetadata })]
		require.Contains(t, loss.status.Shards[0].StandbyNodeIds, first.NodeId)
		loss.replaceLostNodes()
		s.requireSites("a", "b")
		s.finish()
		s.requireNoResnapshot("standby-only")
	})
}

// The standby site is removed during a cut, and later replaces the primary site, whose clocks were a month ahead. That site
// returns after a restart, or has kept running.
func TestRemovedStandbySiteFencesTheFormerPrimary(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster, indexes := startSiteNodes(t, Config{ShardCount: 2})
		s := &twoSites{&lossWorkload{t: t, cluster: cluster}, indexes}
		s.setStandbySite("b")
		s.requireSites("a", "b")
		removal, failover := s.newLoss("b"), s.newLoss("a")
		s.cutLink()
		for _, index := range indexes["a"] {
			require.NoError(t, cluster.SetClockOffset(index, 30*24*time.Hour))
		}
		removal.requireRecovery()
		time.Sleep(10 * time.Second)
		s.requireSites("a", "")
		if GetSeed()%2 == 0 {
			failover.killLostNodes()
		}
		failover.requireRecovery()
		failover.returnLostNodes()
		s.requireSites("b", "")
	})
}

// billingSink is the copy of one key, which the members of an exclusive group write in turn.
type billingSink struct {
	*twoSites
	lastError error
	copied    *shardCopy
}

func startBillingSink(t *testing.T) *billingSink {
	cluster, indexes := startSiteNodes(t, Config{ShardCount: 1})
	s := &billingSink{twoSites: &twoSites{&lossWorkload{t: t, cluster: cluster, store: cluster.NewClient()}, indexes},
		copied: &shardCopy{values: map[string]string{}, versions: map[string]uint64{}}}
	s.setStandbySite("b")
	s.requireSites("a", "b")
	return s
}

func (s *billingSink) putValue(value string) {
	_, err := s.store.Put(s.t.Context(), []byte("key"), []byte(value))
	require.NoError(s.t, err)
}

// runMember returns the sink's value after duration.
func (s *billingSink) runMember(isStandbyOnly bool, duration time.Duration) string {
	options := client.FollowOptions{Group: "billing", GroupMember: "only", StoreCursors: true, AllowResnapshot: true, StandbyOnly: isStandbyOnly}
	options.OnError = func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastError = err
	}
	member := s.cluster.StartClientProcess(func(config client.Config) {
		store, err := client.New(config)
		require.NoError(s.t, err)
		s.t.Errorf("Follow ended: %v", store.Follow(context.Background(), options, func(_ context.Context, batch *client.Batch) error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.copied.applyBatch(batch, false)
			return nil
		}))
	})
	time.Sleep(duration)
	member.Kill()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copied.values["key"]
}

// recoverSite follows the runbook for a group whose members have all stopped.
func (s *billingSink) recoverSite(loss *quorumLoss) {
	loss.killLostNodes()
	loss.requireRecovery()
	time.Sleep(5 * time.Second)
	require.NoError(s.t, loss.removeConsumer(loss.survivors[0], "billing", wire.UnknownMemberID))
}

// A group drops StandbyOnly during a cut, and sets it again after the recovery. The standby site has seen neither change, and
// trusts its stored cursors, so the sink must have no lost value. Even seeds remove the standby site instead.
func TestGroupDropsStandbyOnlyInBothSites(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s := startBillingSink(t)
		s.putValue("first")
		require.Equal(t, "first", s.runMember(true, 15*time.Second))
		s.putValue("kept")
		require.Equal(t, "kept", s.runMember(false, 15*time.Second))
		s.runMember(true, 15*time.Second)

		loss := s.newLoss("a")
		s.cutLink()
		s.putValue("lost")
		s.runMember(false, 5*time.Second)
		// The next metadata leader keeps the refusal.
		require.NoError(t, s.cluster.Restart(loss.getIndex(s.getStatus("a").Metadata.Leader)))
		assert.Equal(t, "kept", s.runMember(false, 30*time.Second))
		assert.ErrorContains(t, s.lastError, "until the standby site has stored that change")
		if GetSeed()%2 == 0 {
			s.setStandbySite("")
			require.Equal(t, "lost", s.runMember(false, 5*time.Second))
			return
		}
		s.recoverSite(loss)
		require.Equal(t, "kept", s.runMember(true, 20*time.Second))
		s.putValue("later")
		require.Equal(t, "later", s.runMember(true, 10*time.Second))
		require.Equal(t, 1, s.copied.snapshotCount)
	})
}

// requireKeptValueAfterLoss lets a standby-only group store a cursor in both sites, and loses site a after readAhead.
func requireKeptValueAfterLoss(t *testing.T, readAhead func(s *billingSink, loss *quorumLoss)) {
	s := startBillingSink(t)
	s.putValue("kept")
	require.Equal(t, "kept", s.runMember(true, 15*time.Second))
	loss := s.newLoss("a")
	readAhead(s, loss)
	s.recoverSite(loss)
	require.Equal(t, "kept", s.runMember(true, 10*time.Second))
	s.putValue("later")
	require.Equal(t, "later", s.runMember(true, 10*time.Second))
}

func TestGroupIsRemovedInBothSites(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		requireKeptValueAfterLoss(t, func(s *billingSink, loss *quorumLoss) {
			require.NoError(t, loss.removeConsumer(loss.lost[0], "billing", ""))
			s.runMember(true, 15*time.Second)
			s.cutLink()
			s.putValue("lost")
			assert.ErrorIs(t, loss.removeConsumer(loss.lost[0], "billing", ""), apierror.OutcomeUnknown)
			s.runMember(false, 10*time.Second)
		})
	})
}

func TestRecoveryInARemovedStandbySiteRefusesStoredCursors(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		requireKeptValueAfterLoss(t, func(s *billingSink, loss *quorumLoss) {
			s.cutLink()
			require.NoError(t, loss.callNode(loss.lost[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
				_, err := admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{StandbySite: new("")})
				return err
			}))
			s.putValue("lost")
			require.Equal(t, "lost", s.runMember(true, 10*time.Second))
			loss.request.WasStandbyRemoved = true
		})
	})
}

// Only one standby node stores that the group has dropped StandbyOnly, and it is lost with the primary site.
func TestRecoveryThatLosesAStandbyNodeRefusesStoredCursors(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		requireKeptValueAfterLoss(t, func(s *billingSink, loss *quorumLoss) {
			standbyIDs := loss.status.Metadata.StandbyNodeIds
			id := standbyIDs[slices.IndexFunc(standbyIDs, func(id uint32) bool { return id != loss.status.Shards[0].StandbyNodeIds[0] })]
			loss.survivors = slices.DeleteFunc(loss.survivors, func(index int) bool { return index == loss.getIndex(id) })
			s.cluster.GetNetwork().Partition(loss.lost, loss.survivors)
			s.cluster.GetNetwork().Partition([]int{loss.getIndex(id)}, loss.survivors)
			s.putValue("lost")
			require.Equal(t, "lost", s.runMember(false, 15*time.Second))
			loss.lost, loss.request.LostNodeIds = append(loss.lost, loss.getIndex(id)), []uint32{id}
		})
	})
}
