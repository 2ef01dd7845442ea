package health

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newShardedCluster links the leader of each of 512 shards with its two followers, which are in the other zones.
func newShardedCluster(random *rand.Rand, nodeCount int) *testCluster {
	const zoneCount = 3
	c := newTestCluster(nodeCount)
	c.links = nil
	for shard := range 512 {
		leader := shard % nodeCount
		for offset := 1; offset < zoneCount; offset++ {
			c.links = append(c.links, [2]int{leader, random.IntN(nodeCount/zoneCount)*zoneCount + (leader+offset)%zoneCount})
		}
	}
	return c
}

// saturationNoise is a log-normal delay with a lasting part per node and a part that decays within seconds. Its
// parameters reproduce a bulk load of 192 machines; see TestSaturatedClusterMovesLittle.
type saturationNoise struct {
	random         *rand.Rand
	median         time.Duration
	biases, levels []float64
}

func newSaturationNoise(random *rand.Rand, median time.Duration, nodeCount int) *saturationNoise {
	n := &saturationNoise{random: random, median: median, levels: make([]float64, nodeCount)}
	for range nodeCount {
		n.biases = append(n.biases, 0.5*random.NormFloat64())
	}
	return n
}

func (n *saturationNoise) observeDelays(c *testCluster, resource Resource) {
	const correlation, deviation = 0.8, 1.05
	for node, monitor := range c.monitors {
		n.levels[node] = correlation*n.levels[node] + deviation*math.Sqrt(1-correlation*correlation)*n.random.NormFloat64()
		monitor.Observe(resource, time.Duration(float64(n.median)*math.Exp(n.biases[node]+n.levels[node])))
	}
}

// With slowFactor for all resources, 192 saturated machines had 124 to 137 verdicts a minute, and up to 38
// unhealthy nodes at once. This model then has 142 and 31.
func TestSaturatedClusterMovesLittle(t *testing.T) {
	const nodeCount, minuteCount, stalledNode = 192, 5, 7
	random := rand.New(rand.NewPCG(1, 0))
	c := newShardedCluster(random, nodeCount)
	applyNoise, logNoise := newSaturationNoise(random, 150*time.Millisecond, nodeCount), newSaturationNoise(random, 25*time.Millisecond, nodeCount)
	runNoisyPeriod := func() []int {
		applyNoise.observeDelays(c, Apply)
		logNoise.observeDelays(c, Log)
		return c.runPeriod()
	}
	var previous []int
	verdictCount, maxUnhealthyCount := 0, 0
	for range minuteCount * time.Minute / Period {
		unhealthy := runNoisyPeriod()
		for _, node := range unhealthy {
			if !slices.Contains(previous, node) {
				verdictCount++
			}
		}
		previous, maxUnhealthyCount = unhealthy, max(maxUnhealthyCount, len(unhealthy))
	}
	t.Logf("%d verdicts in %d minutes, at most %d nodes at once", verdictCount, minuteCount, maxUnhealthyCount)
	require.LessOrEqual(t, verdictCount, 15*minuteCount)
	require.LessOrEqual(t, maxUnhealthyCount, nodeCount/25)

	c.monitors[stalledNode].Begin(Apply, c.now)
	for range 8 {
		previous = runNoisyPeriod()
	}
	require.Contains(t, previous, stalledNode, "the noise hides no stall")
}

// Each node in turn becomes slow often enough to get the longest hold.
func TestHoldsNeverCoverHalfOfTheCluster(t *testing.T) {
	const nodeCount, slowCount = 48, 6
	c := newShardedCluster(rand.New(rand.NewPCG(1, 0)), nodeCount)
	for period := range 600 {
		for node, monitor := range c.monitors {
			monitor.Observe(Log, time.Millisecond)
			if node/slowCount == period/periodCount%(nodeCount/slowCount) {
				monitor.Observe(Log, time.Second)
			}
		}
		require.Less(t, len(c.runPeriod()), nodeCount/2, "period %d", period)
	}
}

func TestOneSlowPeerOfManyEndsNoHold(t *testing.T) {
	c := newTestCluster(10)
	c.relapseNode(0)
	c.monitors[1].Begin(Apply, c.now)
	for range periodCount {
		c.runPeriod()
	}
	require.Equal(t, []int{0, 1}, c.runPeriod())
}

// A process that resumes may end its period before it reads the reports of its peers.
func TestLongPauseEndsNoVerdict(t *testing.T) {
	c := newTestCluster(3)
	monitor := c.monitors[0]
	for len(c.runPeriod()) == 0 {
		monitor.Observe(Process, Period/2)
	}
	for range periodCount {
		c.now = c.now.Add(2 * minHold)
		monitor.Observe(Process, 2*minHold)
		monitor.Update(c.now)
		require.NotEmpty(t, monitor.GetProblem())
	}
	for range 2 * periodCount {
		c.now = c.now.Add(Period)
		monitor.Update(c.now)
	}
	require.Empty(t, monitor.GetProblem(), "a node without peers recovers")
}

func TestPeersWithoutFiguresCauseNoVerdictOnABusyDisk(t *testing.T) {
	c := newTestCluster(3)
	for range 2 * periodCount {
		c.monitors[0].Observe(Log, 80*time.Millisecond)
		require.Empty(t, c.runPeriod())
	}
}
