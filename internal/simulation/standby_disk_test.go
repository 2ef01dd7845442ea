//go:build simulation

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After the loss of the primary site, the node with the standby replica returns from a disk copy that lacks a delivered value.
func TestRecoveryFromAnOldStandbyDiskRefusesStoredCursors(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		requireKeptValueAfterLoss(t, func(s *billingSink, loss *quorumLoss) {
			index := loss.getIndex(loss.status.Shards[0].StandbyNodeIds[0])
			s.cluster.Kill(index)
			require.NoError(t, errors.Join(s.cluster.GetDisk(index).SaveCopy(), s.cluster.Restart(index)))
			s.requireSites("a", "b")
			s.putValue("lost")
			require.Equal(t, "lost", s.runMember(true, 2*time.Second))
			loss.killLostNodes()
			s.cluster.Kill(index)
			require.NoError(t, errors.Join(s.cluster.GetDisk(index).RestoreCopy(), s.cluster.Restart(index)))
			time.Sleep(3 * time.Second)
		})
	})
}

func TestConfirmedStandbyDisksKeepStoredCursors(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		s := startBillingSink(t)
		s.putValue("kept")
		require.Equal(t, "kept", s.runMember(true, 15*time.Second))
		loss := s.newLoss("a")
		loss.killLostNodes()
		_, err := s.cluster.CutPower(t.Context(), loss.survivors)
		require.NoError(t, err)
		for _, index := range loss.survivors {
			require.NoError(t, s.cluster.Restart(index))
		}
		time.Sleep(5 * time.Second)
		for _, node := range loss.status.Nodes {
			if node.Site == "b" {
				loss.confirmDisk(node.Id)
			}
		}
		s.recoverSite(loss)
		s.putValue("later")
		require.Equal(t, "later", s.runMember(true, 20*time.Second))
		require.Equal(t, 1, s.copied.snapshotCount)
	})
}
