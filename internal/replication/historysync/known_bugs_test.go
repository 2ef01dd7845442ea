package historysync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestRepairFetchesVersionsThatTheLocalStoreHasDropped(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newShardFixture(t, 7, 60)
		store, held, oldestRetained := f.stores[0], f.roots[5], f.roots[15]
		store.SetHolds([]history.Hold{{FromGeneration: held.Generation, ToGeneration: held.Generation}})
		store.SetHorizon(10*15 + 1)
		f.allowsMerges.Store(true)
		for range history.ErasureLagPeriods + 3 {
			store.AdvanceErasure(0)
			f.environment.ScheduleErasures()
			time.Sleep(time.Minute)
		}
		// The consumer resumes, so its hold covers the dropped roots.
		store.SetHolds([]history.Hold{{FromGeneration: held.Generation, ToGeneration: oldestRetained.Generation}})
		local := &LocalSource{Frozen: store.Freeze()}
		defer local.Close()
		peer := f.openPeer("/replica1")
		require.NoError(t, f.buildStore("/from-peer", &Fetcher{Peers: []Source{peer}}, held))
		err := f.buildStore("/repaired", &Fetcher{Local: local, Peers: []Source{peer}}, held)
		if err != nil {
			require.ErrorContains(t, err, "another root")
		}
		knownbug.ExpectFailure(t, "engine-2", err)
	})
}
