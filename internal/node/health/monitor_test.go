package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testCluster exchanges reports between all of its monitors once per period.
type testCluster struct {
	now      time.Time
	monitors []*Monitor
}

func newTestCluster(nodeCount int) *testCluster {
	c := &testCluster{now: time.Unix(1000, 0)}
	for range nodeCount {
		c.monitors = append(c.monitors, NewMonitor(c.now))
	}
	return c
}

// runPeriod returns the index of each unhealthy node.
func (c *testCluster) runPeriod() (unhealthy []int) {
	for from, prober := range c.monitors {
		for to, receiver := range c.monitors {
			if from != to {
				probe, _ := prober.CreateProbe(uint32(to), c.now, 0)
				reply, _ := receiver.HandleReport(uint32(from), c.now, probe)
				prober.HandleReport(uint32(to), c.now, reply)
			}
		}
	}
	c.now = c.now.Add(Period)
	for index, monitor := range c.monitors {
		monitor.Update(c.now)
		if monitor.GetProblem() != "" {
			unhealthy = append(unhealthy, index)
		}
	}
	return unhealthy
}

// runMovingWork gives the only use of Files to the first healthy node, and returns how often that changed, and for
// how many periods each node had it.
func (c *testCluster) runMovingWork(t *testing.T, duration time.Duration, getDelay func(node int) time.Duration) (moveCount int, periodCounts []int) {
	owner, periodCounts := 0, make([]int, len(c.monitors))
	for range duration / Period {
		c.monitors[owner].Observe(Files, getDelay(owner))
		periodCounts[owner]++
		require.Less(t, len(c.runPeriod()), len(c.monitors))
		for index, monitor := range c.monitors {
			if monitor.GetProblem() == "" {
				if index != owner {
					owner, moveCount = index, moveCount+1
				}
				break
			}
		}
	}
	return moveCount, periodCounts
}

func TestStallAndExhaustionOfEachResource(t *testing.T) {
	for resource := range ResourceCount {
		for _, isStall := range []bool{true, false} {
			c := newTestCluster(3)
			if isStall {
				c.monitors[1].Begin(resource, c.now)
			}
			for period := 1; period <= 10; period++ {
				if !isStall {
					c.monitors[1].Observe(resource, Period)
				}
				if unhealthy := c.runPeriod(); period < periodCount-1 {
					require.Empty(t, unhealthy)
				} else {
					require.Equal(t, []int{1}, unhealthy)
					require.Contains(t, c.monitors[1].GetProblem(), resources[resource].description)
				}
			}
		}
	}
}

func TestNodeWithoutPeersStaysHealthy(t *testing.T) {
	c := newTestCluster(1)
	c.monitors[0].Begin(Log, c.now)
	for range 10 {
		require.Empty(t, c.runPeriod())
	}
}

func TestNodeThatIsSlowOnlyWithWorkGetsItRarely(t *testing.T) {
	_, periodCounts := newTestCluster(3).runMovingWork(t, time.Hour, func(node int) time.Duration {
		if node == 0 {
			return time.Second
		}
		return time.Millisecond
	})
	require.Less(t, periodCounts[0], 3600/50)
}

func TestWorkThatIsSlowAnywhereStopsMoving(t *testing.T) {
	moveCount, _ := newTestCluster(3).runMovingWork(t, 9*time.Minute, func(int) time.Duration { return time.Second })
	require.LessOrEqual(t, moveCount, 2)
}

func TestHoldEndsWhenAPeerBecomesSlow(t *testing.T) {
	c := newTestCluster(3)
	for range 3 {
		for len(c.runPeriod()) > 0 {
			continue
		}
		for len(c.runPeriod()) == 0 {
			c.monitors[0].Observe(Log, time.Second)
		}
	}
	c.monitors[1].Begin(Apply, c.now)
	for range periodCount {
		c.runPeriod()
	}
	require.Equal(t, []int{1}, c.runPeriod())
}
