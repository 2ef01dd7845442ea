package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestAnswerFromBeforeResetDoesNotRestoreTheCursor(t *testing.T) {
	var table LeaseTable
	leases := []*rootdiffv1.ShardLease{{Id: 1, Cursor: "refused"}}
	table.AdoptLeases(leases, 0)
	table.ActivateLeases([]uint32{0})
	table.RecordReset(0)
	table.RecordBatch(0, "snapshot", true)
	table.AdoptLeases(leases, 0)
	table.DiscardUnconfirmed()
	require.Empty(t, table.GetReceipt(0).Cursor)
}
