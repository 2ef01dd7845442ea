package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testCluster exchanges reports on each of its links once per period.
type testCluster struct {
	now      time.Time
	monitors []*Monitor
	// links holds the indexes of a prober and its receiver.
	links [][2]int
}

func newTestCluster(nodeCount int) *testCluster {
	c := &testCluster{now: time.Unix(1000, 0)}
	for node := range nodeCount {
		c.monitors = append(c.monitors, NewMonitor(c.now))
		for other := range node {
			c.links = append(c.links, [2]int{node, other}, [2]int{other, node})
		}
	}
	return c
}

// runPeriod returns the index of each unhealthy node.
func (c *testCluster) runPeriod() (unhealthy []int) {
	for _, link := range c.links {
		from, to := uint32(link[0]), uint32(link[1])
		probe, _ := c.monitors[from].CreateProbe(to, c.now, 0)
		reply, _ := c.monitors[to].HandleReport(from, c.now, probe)
		c.monitors[from].HandleReport(to, c.now, reply)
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

// relapseNode gives node its third verdict, and so a long hold.
func (c *testCluster) relapseNode(node int) {
	for range 3 {
		for len(c.runPeriod()) > 0 {
			continue
		}
		for len(c.runPeriod()) == 0 {
			c.monitors[node].Observe(Log, time.Second)
		}
	}
}

func TestHoldEndsWhenAPeerBecomesSlow(t *testing.T) {
	c := newTestCluster(3)
	c.relapseNode(0)
	c.monitors[1].Begin(Apply, c.now)
	for range periodCount {
		c.runPeriod()
	}
	require.Equal(t, []int{1}, c.runPeriod())
}

func TestVerdictOnAnotherResourceIsNoRelapse(t *testing.T) {
	c := newTestCluster(3)
	c.relapseNode(0)
	for len(c.runPeriod()) > 0 {
		continue
	}
	for len(c.runPeriod()) == 0 {
		c.monitors[0].Observe(Process, time.Second)
	}
	for range periodCount + minHold/Period {
		c.runPeriod()
	}
	require.Empty(t, c.runPeriod())
}

func TestOnlyASharedPauseRaisesTheLogLimit(t *testing.T) {
	for name, test := range map[string]struct {
		pausedNodes       []int
		syncDelay         time.Duration
		expectsLogVerdict bool
	}{
		"all nodes pause":            {[]int{0, 1, 2}, 150 * time.Millisecond, false},
		"the sync exceeds the pause": {[]int{0, 1, 2}, 200 * time.Millisecond, true},
		"only the peers pause":       {[]int{1, 2}, 150 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(3)
			for range 2 * periodCount {
				for _, monitor := range c.monitors {
					monitor.Observe(Process, time.Millisecond)
					monitor.Observe(Log, 3*time.Millisecond)
				}
				for _, node := range test.pausedNodes {
					c.monitors[node].Observe(Process, 150*time.Millisecond)
				}
				c.monitors[0].Observe(Log, test.syncDelay)
				c.runPeriod()
			}
			if test.expectsLogVerdict {
				require.Contains(t, c.monitors[0].GetProblem(), resources[Log].description)
			} else {
				require.Empty(t, c.monitors[0].GetProblem())
			}
		})
	}
}
