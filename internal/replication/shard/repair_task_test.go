package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
)

func TestRepairFromAnExpiredHistoryWritesABaseRun(t *testing.T) {
	f := newFixture(t)
	for sequence := range uint64(3) {
		f.execute(newCommand(1, sequence+1, newPut("k", fmt.Sprint(sequence))))
	}
	f.flush()
	f.replica.store.SetHorizon(f.replica.clockMs + 1)
	source, target := f.replica.openSource(), f.replica.store.GetCurrentRoot()
	task, fetcher := &repairTask{manager: f.manager}, &historysync.Fetcher{Local: source}
	err := task.openBuilder(t.Context(), fetcher, target)
	if err == nil {
		err = task.builder.Advance(t.Context(), fetcher, target)
	}
	source.Close()
	names, listErr := f.manager.config.FS.List(task.getPath())
	require.NoError(t, errors.Join(listErr, task.closeBuilder()))
	hasRuns := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".run") })
	require.True(t, hasRuns)
	require.NoError(t, err)
}
