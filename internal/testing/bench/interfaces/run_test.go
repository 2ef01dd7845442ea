package interfaces

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestEveryInterfaceAnswersEveryCase(t *testing.T) {
	options := Options{
		Cluster:     localcluster.Config{Binary: clustertest.GetBinary(t), Temporary: true, NodeCount: 1, ShardCount: 4},
		RecordCount: 5000, CallerCount: 2, CaseDuration: time.Millisecond,
	}
	require.NoError(t, options.Validate())
	rows, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, rows, 17*4+6)
	for _, row := range rows {
		require.GreaterOrEqual(t, int(row.Count), row.CallerCount, "%+v", row)
	}
	var text strings.Builder
	require.NoError(t, WriteText(&text, rows))
	require.Regexp(t, `snapshot +5000 records +1 +cli`, text.String())

	options.Operations = []string{"list"}
	require.ErrorContains(t, options.Validate(), `operation is "list"`)
}

func TestEveryInterfaceAnswersEveryBulkCase(t *testing.T) {
	options := BulkOptions{Cluster: localcluster.Config{Binary: clustertest.GetBinary(t), Temporary: true, NodeCount: 1}, RecordCount: 10_000, RepeatCount: 1}
	require.NoError(t, options.Validate())
	rows, err := RunBulk(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, rows, 3*5+4+3)
	var text strings.Builder
	require.NoError(t, WriteBulkText(&text, rows))
	require.Regexp(t, `reconcile +client +10000`, text.String())
}
