//go:build simulation

package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

func confirmStandbyDisks(loss *quorumLoss) {
	for _, node := range loss.status.Nodes {
		if node.Site == "b" {
			loss.confirmDisk(node.Id)
		}
	}
	time.Sleep(time.Second)
}

func rebootSurvivors(loss *quorumLoss) {
	_, err := loss.cluster.CutPower(loss.t.Context(), loss.survivors)
	require.NoError(loss.t, err)
	for _, index := range loss.survivors {
		require.NoError(loss.t, loss.cluster.Restart(index))
	}
	time.Sleep(5 * time.Second)
}

// With an even seed a voter has answered the poll before the confirmation. With an odd one the processes restart after it.
func TestDiskConfirmationLastsUntilTheSiteRecovery(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		s := startBillingSink(t)
		s.putValue("kept")
		require.Equal(t, "kept", s.runMember(true, 15*time.Second))
		loss := s.newLoss("a")
		if GetSeed()%2 == 0 {
			s.cluster.Kill(loss.lost[0])
			_, err := s.cluster.CutPower(t.Context(), loss.survivors)
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
			s.putValue("unread") // The standby replicas lack an entry that the voters report.
			for _, index := range loss.survivors {
				require.NoError(t, s.cluster.Restart(index))
			}
			time.Sleep(5 * time.Second)
			loss.killLostNodes()
			confirmStandbyDisks(loss)
		} else {
			loss.killLostNodes()
			rebootSurvivors(loss)
			confirmStandbyDisks(loss)
			for _, index := range loss.survivors {
				s.cluster.Kill(index)
				require.NoError(t, s.cluster.Restart(index))
			}
			time.Sleep(5 * time.Second)
		}
		s.recoverSite(loss)
		s.putValue("later")
		require.Equal(t, "later", s.runMember(true, 20*time.Second))
		require.Equal(t, 1, s.copied.snapshotCount)
	})
}

// The disk copy has a confirmation, and lacks a value that was delivered after it.
func TestDiskConfirmationDoesNotCoverARestoredCopy(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		requireKeptValueAfterLoss(t, func(s *billingSink, loss *quorumLoss) {
			index := loss.getIndex(loss.status.Shards[0].StandbyNodeIds[0])
			s.cluster.GetNetwork().Partition(loss.lost, loss.survivors)
			rebootSurvivors(loss)
			confirmStandbyDisks(loss)
			s.cluster.Kill(index)
			s.cluster.GetNetwork().Heal()
			require.NoError(t, errors.Join(s.cluster.GetDisk(index).SaveCopy(), s.cluster.Restart(index)))
			s.requireSites("a", "b")
			s.putValue("lost")
			require.Equal(t, "lost", s.runMember(true, 10*time.Second))
			loss.killLostNodes()
			s.cluster.Kill(index)
			require.NoError(t, errors.Join(s.cluster.GetDisk(index).RestoreCopy(), s.cluster.Restart(index)))
			time.Sleep(3 * time.Second)
		})
	})
}

func TestTokenClientLeavesTheLostSideBeforeTheConfirmation(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		l := staleMetadataLoss{newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})}
		config := l.cluster.GetClientConfig()
		l.callAdmin(l.lost[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			response, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: "scanner", Rights: []string{"write"}})
			config.Token = response.GetSecret()
			return err
		})
		newClient := func() *client.Client {
			store, err := client.New(config)
			require.NoError(t, err)
			t.Cleanup(func() { _ = store.Close() })
			return store
		}
		putKey := func(store *client.Client, value string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := store.Put(ctx, []byte(l.tag+"key"), []byte(value))
			return err
		}
		runningClient := newClient()
		time.Sleep(2 * time.Second)
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("lost", "1")
		time.Sleep(5 * time.Second)
		require.NoError(t, putKey(runningClient, "early"))
		l.requireRecovery()
		for range 8 {
			_ = putKey(runningClient, "early") // Either side may get it.
			time.Sleep(time.Second)
		}
		require.ErrorContains(t, putKey(runningClient, "refused"), "confirm-metadata")
		for range 6 {
			require.ErrorContains(t, putKey(newClient(), "refused"), "confirm-metadata")
		}
		l.confirmMetadata()
		time.Sleep(5 * time.Second)
		require.NoError(t, putKey(runningClient, "late"))
		l.returnLostNodes()
		l.requireDiff("", map[string]string{"key": "late"})
	})
}
