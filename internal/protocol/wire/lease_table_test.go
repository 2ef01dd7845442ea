package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestAnswerFromBeforeASnapshotDoesNotRestoreTheCursor(t *testing.T) {
	var table LeaseTable
	answers := []*rootdiffv1.ShardLease{{Id: 1, Cursor: new("refused")}}
	table.AdoptLeases(&rootdiffv1.GroupHeartbeat{}, answers)
	table.ActivateLeases()
	lease := table.GetLease(0)
	start := lease.NewReceipt("root")
	start.StartsSnapshot = true
	lease.RecordStored(start)
	lease.RecordBatch(lease.NewReceipt("snapshot"), true)
	table.AdoptLeases(&rootdiffv1.GroupHeartbeat{}, answers)
	lease.DiscardUnconfirmed()
	require.Equal(t, start, lease.Position)
}

func TestRemovalCommandQuotesItsArguments(t *testing.T) {
	generated := GenerateMemberID("[::1]:80 $(id)")
	require.True(t, IsGeneratedMemberID(generated))
	require.False(t, IsGeneratedMemberID("auto-1"))
	require.Equal(t, "rootdiff consumer remove archive --member "+generated, FormatRemovalCommand("archive", generated))
	require.Equal(t, "rootdiff consumer remove --member -a -- -x", FormatRemovalCommand("-x", "-a"))
	require.Equal(t, `rootdiff consumer remove $'a b' --member $'\'; $(id)\n\x1b'`, FormatRemovalCommand("a b", "'; $(id)\n\x1b"))
}
