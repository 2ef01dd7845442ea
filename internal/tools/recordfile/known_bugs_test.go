package recordfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestRefusalOfAnEditedChangeLineNamesTheCause(t *testing.T) {
	_, err := readEntries(strings.NewReader(`{"shard":0,"kind":"add","key":"a","value":"b"}`), Options{})
	require.NoError(t, err)
	for line, wrongCause := range map[string]string{
		`{"shard":"0","kind":"add","key":"a","value":"b"}`: "expected a string",
		`{"shard":0,"kind":"ADD","key":"a","value":"b"}`:   `unknown field "shard"`,
	} {
		var violation error
		if _, err := readEntries(strings.NewReader(line), Options{}); err != nil && strings.Contains(err.Error(), wrongCause) {
			violation = err
		}
		knownbug.ExpectFailure(t, "public-4", violation)
	}
}
