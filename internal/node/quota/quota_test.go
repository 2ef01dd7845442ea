package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	tokenName = "tenant"
	nodeCount = 5
)

type testCluster struct {
	limiters  [nodeCount]*Limiter
	allocator *Allocator // nil while there is no metadata leader.
	now       time.Time
}

func newTestCluster(limit Amounts) *testCluster {
	c := &testCluster{allocator: &Allocator{}, now: time.Unix(1e9, 0)}
	for index := range c.limiters {
		c.limiters[index] = NewLimiter()
		c.limiters[index].SetLimits(map[string]Amounts{tokenName: limit, "unlimited": {}}, nodeCount)
	}
	return c
}

// offerWrites sends each node its rate of batches for 10 s, and returns the admitted and refused writes per second.
func (c *testCluster) offerWrites(t *testing.T, batchRates [nodeCount]int, batchSize, batchBytes int) (admittedRate, refusedRate int) {
	const seconds = 10
	for step := range seconds * 1000 {
		c.now = c.now.Add(time.Millisecond)
		for index, limiter := range c.limiters {
			for range (step+1)*batchRates[index]/1000 - step*batchRates[index]/1000 {
				if err := limiter.GetBucket(tokenName).Admit(c.now, batchSize, batchBytes); err == nil {
					admittedRate += batchSize
				} else {
					require.ErrorIs(t, err, apierror.Overloaded)
					refusedRate += batchSize
				}
			}
			if (step+1+37*index)%int(ReportInterval.Milliseconds()) == 0 {
				var shares map[string]Amounts
				if demands := limiter.TakeDemands(c.now); c.allocator != nil {
					shares = c.allocator.AllocateShares(c.now, uint32(index), nodeCount, demands)
				}
				limiter.SetShares(c.now, shares)
			}
		}
	}
	return admittedRate / seconds, (refusedRate + seconds - 1) / seconds
}

func TestLimitHoldsForAnyDistributionOfTheWrites(t *testing.T) {
	c := newTestCluster(Amounts{Writes: 1000})
	require.Nil(t, c.limiters[0].GetBucket("unlimited"))
	for _, rates := range [][nodeCount]int{{900, 900, 900, 900, 900}, {3000}, {0, 0, 10, 300, 2000}} {
		admittedRate, _ := c.offerWrites(t, rates, 1, 100)
		require.InDelta(t, 1000, admittedRate, 150, rates)
	}
}

func TestWritesWithinTheLimitAreNotRefused(t *testing.T) {
	for _, rates := range [][nodeCount]int{{190, 190, 190, 190, 190}, {900}, {0, 0, 10, 300, 600}} {
		_, refusedRate := newTestCluster(Amounts{1000, 100_000}).offerWrites(t, rates, 1, 100)
		require.Zero(t, refusedRate, rates)
	}
}

func TestByteLimitAppliesByItself(t *testing.T) {
	c := newTestCluster(Amounts{1000, 50_000})
	admittedRate, _ := c.offerWrites(t, [nodeCount]int{400, 400}, 1, 100)
	require.InDelta(t, 500, admittedRate, 75)
	require.EqualError(t, func() (err error) {
		for err == nil {
			err = c.limiters[0].GetBucket(tokenName).Admit(c.now, 1, 100)
		}
		return err
	}(), `overloaded: token "tenant" exceeds its limit of 50000 bytes per second`)
}

func TestBatchAboveTheLimitIsPaidForAfterwards(t *testing.T) {
	c := newTestCluster(Amounts{Writes: 100})
	admittedRate, _ := c.offerWrites(t, [nodeCount]int{10}, 250, 0)
	require.InDelta(t, 100, admittedRate, 25)
	c.offerWrites(t, [nodeCount]int{}, 0, 0)
	require.Empty(t, c.limiters[0].TakeDemands(c.now), "an idle node keeps reporting")
}

func TestWritesContinueWithoutAnAllocator(t *testing.T) {
	c := newTestCluster(Amounts{Writes: 1000})
	c.offerWrites(t, [nodeCount]int{3000, 1}, 1, 0)
	c.allocator = nil
	_, refusedRate := c.offerWrites(t, [nodeCount]int{950, 150}, 1, 0)
	require.Zero(t, refusedRate)
	admittedRate, _ := c.offerWrites(t, [nodeCount]int{3000, 3000, 3000, 3000, 3000}, 1, 0)
	require.Less(t, admittedRate, 2000)
}

func TestChangedLimitForgetsTheDebt(t *testing.T) {
	limiter, now := NewLimiter(), time.Unix(1e9, 0)
	limiter.SetLimits(map[string]Amounts{tokenName: {Writes: 1}}, 1)
	limiter.GetBucket(tokenName).Charge(now, 1000, 0)
	limiter.SetLimits(map[string]Amounts{tokenName: {Writes: 1}}, 2)
	require.Error(t, limiter.GetBucket(tokenName).Admit(now, 1, 0))
	limiter.SetLimits(map[string]Amounts{tokenName: {Writes: 2}}, 2)
	require.NoError(t, limiter.GetBucket(tokenName).Admit(now, 1, 0))
}
