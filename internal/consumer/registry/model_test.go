package registry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// modelConsumer is one store of cursors, and the run that uses it.
type modelConsumer struct {
	slotNumber uint64
	// cursors has the stored generation of each shard, or 0, and diffTargets the target of the last Diff from it.
	cursors, diffTargets [testShardCount]uint64
	// runID is 0 while the consumer is stopped.
	runID, sequence uint64
	needsClaim      bool
	// delayed has reports that may still arrive.
	delayed []*rootdiffv1.ConsumerReport
}

func (c *modelConsumer) buildReport() *rootdiffv1.ConsumerReport {
	c.sequence++
	report := newReport(c.runID, c.slotNumber, 0)
	report.Sequence = c.sequence
	copy(report.Generations, c.cursors[:])
	if c.needsClaim {
		report.ClaimedShards = report.Shards
	}
	return report
}

func (c *modelConsumer) runStep(f *fixture, random *rand.Rand) (hasRead bool) {
	shard := random.Uint32N(testShardCount)
	switch action := random.IntN(12); {
	case c.runID == 0 && action < 2:
		c.runID, c.needsClaim, c.diffTargets = random.Uint64(), true, [testShardCount]uint64{}
	case c.runID == 0 && action < 4:
		_, _ = f.reopenSlot(auth.Unrestricted, newSlot(c.slotNumber), shard) // The shard decides.
	case c.runID == 0:
		if generation, isServed := f.readRoot(shard, newSlot(c.slotNumber)); isServed {
			c.diffTargets[shard] = generation
		}
	case action == 0:
		c.runID = 0
	case action < 3:
		c.delayed = append(c.delayed, c.buildReport())
	case action < 5:
		response, err := f.sendReportAs(auth.Unrestricted, c.buildReport())
		if isAnswerLost := random.IntN(3) == 0; err == nil && response.Problem == "" && !isAnswerLost {
			c.needsClaim = false
			if len(response.FencedShards) > 0 {
				c.slotNumber = random.Uint64() &^ 1
			}
		}
	default:
		var generation uint64
		if generation, hasRead = f.readRoot(shard, newSlot(c.slotNumber)); hasRead {
			c.cursors[shard] = generation
		}
	}
	if len(c.delayed) > 0 && random.IntN(10) == 0 {
		_, _ = f.sendReportAs(auth.Unrestricted, c.delayed[random.IntN(len(c.delayed))]) // Its sender has stopped waiting.
		c.delayed = nil
	}
	return hasRead
}

func TestEveryDeliveredCursorIsHeld(t *testing.T) {
	readCount, unheldCount := 0, 0
	for seed := range uint64(40) {
		runFixture(t, func(f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			consumers := []*modelConsumer{{slotNumber: 2}, {slotNumber: 4}, {slotNumber: 6}}
			f.sendReport(newClaim(1, 2, 0))
			f.placeHold()
			for generation := uint64(1); generation < 1500; generation++ {
				f.advanceShards(generation)
				switch action := random.IntN(100); {
				case action < 2:
					f.changeLeader()
				case action < 6:
					f.runLocked(func() { f.shards[random.IntN(testShardCount)].isCutOff = random.IntN(3) == 0 })
				case action < 9:
					f.runLocked(func() { f.lacksQuorum = random.IntN(3) == 0 })
				case action < 20:
					time.Sleep(time.Duration(random.Int64N(int64(closingDuration))))
				case consumers[random.IntN(len(consumers))].runStep(f, random):
					readCount++
				}
				f.requireHeldCursors(consumers, seed)
				if !f.isHeld(0, generation) {
					unheldCount++
				}
			}
		})
	}
	require.Greater(t, readCount, 3000)
	require.Greater(t, unheldCount, 300, "the ranges hardly ever end")
}

// requireHeldCursors checks the committed holds, and the older ones that a shard may have.
func (f *fixture) requireHeldCursors(consumers []*modelConsumer, seed uint64) {
	f.runLocked(func() {
		committed := BuildHoldTable(f.state.Holds)
		for index, c := range consumers {
			for shard := range uint32(testShardCount) {
				for _, generation := range []uint64{c.cursors[shard], c.diffTargets[shard]} {
					if generation != 0 && (!containsRoot(committed, shard, generation) || !containsRoot(f.shards[shard].holds, shard, generation)) {
						f.Fatalf("seed %d: generation %d of consumer %d on shard %d is outside %v or %v",
							seed, generation, index, shard, committed.ByShard[shard], f.shards[shard].holds.ByShard[shard])
					}
				}
			}
		}
	})
}
