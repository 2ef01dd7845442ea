package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestHeldConsumerReceivesAnExpiredEvent(t *testing.T) {
	s := newBulkShell(t)
	process := s.startStream("follow", "--name=billing")
	cursor := process.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })["cursor"].(string)
	s.waitUntil(func() bool {
		list := s.runCommand("consumer", "list")
		return strings.Contains(list, "billing") && !strings.Contains(list, "unknown")
	})
	s.runCommand("consumer", "hold", "billing", "--limit=72h")
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	s.runCommand("put", "events/1", fmt.Sprintf(`{"until":%d}`, time.Now().Add(-time.Hour).Unix()))
	s.runCommand("expiry", "add", "events/", "--field=until", "--force")
	s.waitUntil(func() bool { return s.countKeys("events/") == 0 })

	require.Contains(t, s.runCommand("history", "events/1"), `"expired":true`)
	var violation error
	if changes, _ := s.readDiff("--from", cursor); !strings.Contains(changes, "events/1") {
		violation = errors.New("the diff from the held cursor lacks the expired event")
	}
	knownbug.ExpectFailure(t, "known-3", violation)
}
