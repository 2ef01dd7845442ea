package auth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestSizesAreCheckedBeforePrefixes(t *testing.T) {
	principal := Principal{Name: "labels", Rights: Read | Write, Prefixes: [][]byte{[]byte("labels/")}}
	oversized := make([]byte, wire.MaxKeyBytes+1)
	require.ErrorIs(t, principal.CheckKey(Read, oversized), apierror.TooLarge)
	require.ErrorIs(t, principal.CheckOperations([]wire.Operation{{Kind: wire.OperationPut, Key: oversized}}), apierror.TooLarge)
	require.ErrorIs(t, principal.CheckFilter(Read, [][]byte{oversized}), apierror.TooLarge)
	require.ErrorIs(t, principal.CheckFilter(Read, slices.Repeat(principal.Prefixes, wire.MaxPrefixCount+1)), apierror.TooLarge)
	require.ErrorIs(t, principal.CheckKey(Read, oversized[1:]), apierror.PermissionDenied)
}
