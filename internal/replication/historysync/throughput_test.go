package historysync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterPrefersTheFastPeerUntilItIsBusy(t *testing.T) {
	var fast, slow throughputMeter
	now := time.Unix(1, 0)
	for meter, byteCount := range map[*throughputMeter]int{&fast: 200e6, &slow: 11e6} {
		meter.recordChange(now, +1, +1, 0)
		meter.recordChange(now.Add(time.Second), -1, -1, byteCount)
	}
	now = now.Add(time.Second)
	require.Less(t, fast.recordChange(now, +7, 0, 0), slow.recordChange(now, 0, 0, 0))
	require.Greater(t, fast.recordChange(now, +13, 0, 0), slow.recordChange(now, 0, 0, 0))

	now = now.Add(time.Minute)
	require.InEpsilon(t, fast.recordChange(now, -20, 0, 0), slow.recordChange(now, 0, 0, 0), 0.01, "observations expire")
}

type slowSource struct{ *meteredSource }

func (slowSource) EstimateCost() float64 { return 1 }

func TestSlowPeerIsAskedOnlyIfTheOthersFail(t *testing.T) {
	f := newShardFixture(t, 1, 60)
	slow, fast := f.openPeer("/replica0"), f.openPeer("/replica1")
	require.NoError(t, f.buildStore("/first", &Fetcher{Peers: []Source{slowSource{slow}, fast}}, f.roots[30]))
	require.Zero(t, slow.sentBytes)
	fast.remainingQueries = 1
	require.NoError(t, f.buildStore("/second", &Fetcher{Peers: []Source{slowSource{slow}, fast}}, f.roots[30]))
	require.Positive(t, slow.sentBytes)
}
