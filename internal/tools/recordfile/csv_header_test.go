package recordfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowsWithColumnNames(t *testing.T) {
	const rowCount = 3 * maxTitleLines
	table := "id,dock,sort_by,group_by,note\n" + strings.Repeat("A7,north,mass,day,none\n", rowCount)
	detected, explicit := Options{KeyTemplate: "${id}"}, Options{KeyTemplate: "${id}", HeaderLine: 1}
	require.Len(t, readRecords(t, table+"B8,south,id,dock,none\n", detected), rowCount+1)
	for _, ambiguousRow := range []string{"id,dock,x,y,z\n", "gate,id,sort_by,group_by,note\n"} {
		_, err := readEntries(strings.NewReader(table+ambiguousRow), detected)
		require.ErrorContains(t, err, "--header-line 1")
		require.Len(t, readRecords(t, table+ambiguousRow, explicit), rowCount+1)
	}
	_, err := readEntries(strings.NewReader(table+"dock,id,sort_by,group_by,note\n"), explicit)
	require.ErrorContains(t, err, "the row repeats the header")
}
