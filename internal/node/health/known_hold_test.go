package health

import (
	"errors"
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestNodeIsHealthyAMinuteAfterRepeatedSlowness(t *testing.T) {
	c := newTestCluster(3)
	c.relapseNode(0)
	c.relapseNode(0)
	for range time.Minute / Period {
		c.runPeriod()
	}
	var violation error
	if len(c.runPeriod()) > 0 {
		violation = errors.New("node 0 is unhealthy 1 minute after its last slow operation")
	}
	knownbug.ExpectFailure(t, "K28", violation)
}
