package health

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// isHealthyAfterAMinute reports whether every node is healthy after a minute without a slow operation.
func (c *testCluster) isHealthyAfterAMinute() bool {
	for range time.Minute / Period {
		c.runPeriod()
	}
	return len(c.runPeriod()) == 0
}

// repeatFault makes resource slow on node 0 six times, each for slowPeriodCount periods and after the node's return.
func (c *testCluster) repeatFault(t *testing.T, resource Resource, slowPeriodCount int) {
	for range 6 {
		for range 2 * maxHold / Period {
			if len(c.runPeriod()) == 0 {
				break
			}
		}
		for range slowPeriodCount {
			c.monitors[0].Observe(resource, Period)
			c.runPeriod()
		}
		require.NotEmpty(t, c.monitors[0].GetProblem())
	}
}

func TestNodeIsHealthyAMinuteAfterRepeatedSlowness(t *testing.T) {
	c := newTestCluster(3)
	c.relapseNode(0)
	c.relapseNode(0)
	require.True(t, c.isHealthyAfterAMinute())
}

func TestNodeIsHealthyAMinuteAfterFaultsThatOutlastedItsHandovers(t *testing.T) {
	for resource := range ResourceCount {
		c := newTestCluster(3)
		c.repeatFault(t, resource, 7)
		require.True(t, c.isHealthyAfterAMinute(), resources[resource].description)
	}
}

func TestNodeIsHealthyAMinuteAfterFaultsThatEndedWithItsHandovers(t *testing.T) {
	c := newTestCluster(3)
	c.repeatFault(t, Files, 4)
	var violation error
	if !c.isHealthyAfterAMinute() {
		violation = errors.New("node 0 is unhealthy 1 minute after its last slow operation")
	}
	knownbug.ExpectFailure(t, "K28", violation)
}
