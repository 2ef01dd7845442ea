package history

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSymbolTableHasNoPartOfOneKeysValues(t *testing.T) {
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, defaultPolicy)
	for index := range 2000 {
		h.put("frequent", fmt.Sprintf(`{"id":%d,"name":"QXZQXZQXZQXZQXZQXZ"}`, index))
		h.put(fmt.Sprint(index), fmt.Sprintf(`{"id":%d,"name":"unknown","status":"delivered"}`, h.random.Uint32()))
		h.publish()
	}
	h.flush()
	symbols := string(h.store.symbolTable.table.AppendEncoded(nil))
	require.Contains(t, symbols, "liv")
	require.NotRegexp(t, "QX|XZ|ZQ", symbols)
}
