//go:build !race

package doorbell

import (
	"testing"
	"time"
)

// The race detector makes this size take about a minute.
func TestCutOffRelayOf500NodesRecoversWithinOneConnectTimeout(t *testing.T) {
	testCutOffRelayRecovery(t, 500, 2*idleTimeout, 4*time.Second, 4250*time.Millisecond, 4500*time.Millisecond)
}
