package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryDeletesOnlyDueRecords(t *testing.T) {
	s := newShell(t).withEmptyCluster(4)
	past := fmt.Sprintf(`{"until":%d}`, time.Now().Add(-time.Hour).Unix())
	kept := map[string]string{
		"p/future": fmt.Sprintf(`{"until":%d}`, time.Now().Add(time.Hour).Unix()), "p/nested": `{"a":` + past + `}`, "p/text": "text", "p/zero": `{"until":0}`, "q/other": past,
	}
	for key, value := range kept {
		s.runCommand("put", key, value)
	}
	s.runCommand("put", "p/due", past)
	s.expectError(exitUsage, "prefix is empty", "expiry", "add", "", "--field", "until", "--force")
	s.expectError(exitUsage, `field is ""`, "expiry", "add", "p/")
	s.expectError(exitUsage, "--rate is 0", "expiry", "add", "p/", "--field", "until", "--rate", "0")
	s.expectError(exitUsage, "1 of the first 5 records", "expiry", "add", "p/", "--field", "until")
	s.expectError(exitNotFound, `"p/"`, "expiry", "remove", "p/")
	require.Empty(t, s.runJSON("expiry", "list")["rules"])

	follower := s.startStream("follow")
	follower.readUntil(func(object map[string]any) bool { return object["key"] == "p/due" })
	beforeRule := awaitNextSecond()
	require.EqualValues(t, 30_000, s.runJSON("expiry", "add", "p/", "--field", "until", "--force")["rate"])
	s.expectError(exitConditionFailed, `for the field "until"`, "expiry", "add", "p/", "--field", "other")
	readDelete := func() map[string]any {
		return follower.readUntil(func(object map[string]any) bool { return object["kind"] == "delete" })
	}
	deletion := readDelete()
	require.Subset(t, deletion, map[string]any{"key": "p/due", "expired": true})
	require.NotContains(t, deletion, "depth")
	deadline := time.Now().Add(2 * time.Second)
	s.runCommand("put", "p/soon", fmt.Sprintf(`{"until":%q}`, deadline.Format(time.RFC3339Nano)))
	require.Equal(t, "p/soon", readDelete()["key"])
	require.True(t, time.Now().After(deadline))
	require.Contains(t, s.runCommand("history", "p/soon"), `"expired":true`)
	s.waitUntil(func() bool {
		status := s.runJSON("expiry", "list")["rules"].([]any)[0].(map[string]any)
		return status["expired_count"] == 2.0 && status["invalid_count"] == 1.0
	})
	require.Len(t, strings.Fields(s.runCommand("scan", "--keys-only")), len(kept))

	s.runCommand("expiry", "remove", "p/")
	s.runCommand("undo", "--since", beforeRule, "--force")
	time.Sleep(2 * time.Second)
	require.Equal(t, past+"\n", s.runCommand("get", "p/due"))
	s.runCommand("del", "p/due")
	require.NotContains(t, readDelete(), "expired")
	follower.stopProcess(os.Interrupt)
}
