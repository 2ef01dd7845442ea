//go:build cluster

package operations

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testOperationsTimesAndBackups requires that the undo file, past second, expiry rule and backup chain of the released program stay usable.
func (f *upgradeFixture) testOperationsTimesAndBackups() {
	directory := f.t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	f.requireReleasedSuccess("expiry", "add", "labels/", "--field", "expires_at")
	f.requireReleasedSuccess("put", "parcels/FW1", "received")
	f.requireReleasedSuccess("backup", "create", getPath("full"))
	pastTime := time.Now().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(pastTime.Add(time.Second)))
	require.NoError(f.t, os.WriteFile(getPath("input.jsonl"), []byte(`{"key":"parcels/FW1","value":"imported"}`+"\n"), 0o600))
	f.requireReleasedSuccess("import", getPath("input.jsonl"), "--undo-file", getPath("import.undo"))
	f.requireReleasedSuccess("backup", "create", getPath("first"), "--since", getPath("full"))
	f.stopAll(true)
	f.finishUpgrade(f.current)

	assert.Contains(f.t, f.requireExitCode(0, "get", "parcels/FW1"), "imported")
	assert.Contains(f.t, f.requireExitCode(0, "get", "parcels/FW1", "--at", pastTime.Format(time.RFC3339)), "received")
	f.requireExitCode(0, "undo", getPath("import.undo"), "--force")
	assert.Contains(f.t, f.requireExitCode(0, "get", "parcels/FW1"), "received")
	f.requireExitCode(0, "backup", "create", getPath("second"), "--since", getPath("first"))
	f.requireExitCode(0, "backup", "verify", getPath("second"))

	f.requireExitCode(0, "put", "labels/FW1", `{"expires_at":"`+pastTime.Format(time.RFC3339)+`"}`)
	f.waitUntil(func(collect *assert.CollectT) {
		output, exitCode := f.runCommand("get", "labels/FW1")
		assert.Equal(collect, 3, exitCode, output)
	})
}
