//go:build simulation

package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	year = 365 * 24 * time.Hour
	// certifiedJump keeps the nodes' certificates valid.
	certifiedJump = year / 2
	// maxTimeError allows for the round trip with which a leader that has a wrong clock reads the others.
	maxTimeError = 50 * time.Millisecond
	// maxClockReadingAge is one heartbeat interval and its round trip, after which a leader has read the voters' clocks again.
	maxClockReadingAge = 100*time.Millisecond + maxTimeError
)

type expiringValue struct {
	Until  time.Time `json:"until"`
	Serial int       `json:"serial"`
}

// expiryWorkload is a cluster with a rule for the prefix "e/".
type expiryWorkload struct {
	*Cluster
	store *client.Client
}

func startExpiryWorkload(t *testing.T, config Config) expiryWorkload {
	w := expiryWorkload{Cluster: StartCluster(t, config)}
	clientConfig := w.GetClientConfig()
	clientConfig.Timeout = 5 * time.Minute // It outlasts every fault.
	var err error
	w.store, err = client.New(clientConfig)
	require.NoError(t, err)
	return w
}

func (w expiryWorkload) addRule(rate uint32) {
	w.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.AddExpiryRule(ctx, &rootdiffv1.AddExpiryRuleRequest{Rule: &rootdiffv1.ExpiryRule{Prefix: []byte("e/"), Field: "until", Rate: rate}})
		return err
	})
}

func (w expiryWorkload) putRecords(group string, count int, until time.Time) {
	value, err := json.Marshal(expiringValue{Until: until})
	require.NoError(w.t, err)
	for index := range count {
		require.NoError(w.t, w.store.PutAsync(w.t.Context(), fmt.Appendf(nil, "e/%s/%d", group, index), value, nil))
	}
	require.NoError(w.t, w.store.Flush(w.t.Context()))
}

func (w expiryWorkload) countRecords(group string) (count int) {
	for _, err := range w.store.Scan(w.t.Context(), client.ScanOptions{Prefix: []byte("e/" + group), KeysOnly: true}) {
		require.NoError(w.t, err)
		count++
	}
	return count
}

func (w expiryWorkload) countSuspendedShards() (count uint32) {
	w.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		response, err := admin.ListExpiryRules(ctx, &rootdiffv1.ListExpiryRulesRequest{})
		if err == nil {
			count = response.Rules[0].SuspendedShardCount
		}
		return err
	})
	return count
}

func (w expiryWorkload) setAllClocks(offset time.Duration) {
	for index := range w.ListNodes() {
		require.NoError(w.t, w.SetClockOffset(index, offset))
	}
}

// timedWrite is an acknowledged put.
type timedWrite struct {
	expiringValue
	key              string
	position         client.Position
	sentAt, answerAt time.Time
}

// TestExpiryAndTimesOutlastFaultsAndOneWrongClock rewrites keys around their deadlines, and then audits every version.
func TestExpiryAndTimesOutlastFaultsAndOneWrongClock(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		const keyCount = 60
		w := startExpiryWorkload(t, Config{ShardCount: 2})
		w.putRecords("kept", 100, time.Now().Add(24*time.Hour))
		w.addRule(0)
		require.NoError(t, w.SetClockOffset(rand.IntN(4), []time.Duration{certifiedJump, -certifiedJump}[GetSeed()%2]))
		ctx, stop := context.WithCancel(t.Context())
		var actors sync.WaitGroup
		var writes []timedWrite
		actors.Go(func() {
			for serial := 0; wait.Sleep(ctx, 50*time.Millisecond); serial++ {
				write := timedWrite{expiringValue{time.Now().Add(rand.N(4 * time.Second)).UTC(), serial}, fmt.Sprint("e/short/", rand.IntN(keyCount)), client.Position{}, time.Now(), time.Time{}}
				value, _ := json.Marshal(write.expiringValue)
				result, err := w.store.Put(t.Context(), []byte(write.key), value)
				assert.NoError(t, err)
				write.position, write.answerAt = result.Position, time.Now()
				writes = append(writes, write)
			}
		})
		answers := map[int64][]client.ShardRoot{}
		actors.Go(func() {
			for wait.Sleep(ctx, 1300*time.Millisecond) {
				at := time.Now()
				roots, err := w.store.ListShardsAt(t.Context(), at)
				assert.NoError(t, err)
				answers[at.Unix()] = roots
			}
		})
		w.InjectFaults(90*time.Second, "kill", "pause", "partition", "power_loss", "cluster_power_loss", "empty_disk", "drain_node")
		stop()
		actors.Wait()
		time.Sleep(20 * time.Second)

		require.Zero(t, w.countRecords("short"))
		require.Equal(t, 100, w.countRecords("kept"))
		expiredCount := 0
		for index := range keyCount {
			expiredCount += w.auditVersions(fmt.Sprint("e/short/", index), writes)
		}
		require.Greater(t, expiredCount, keyCount)
		require.Greater(t, len(answers), 10)
		for second, expected := range answers {
			w.auditRoots(time.Unix(second, 0), expected, writes)
		}
	})
}

// auditVersions requires that each delete of key follows the deadline of the last write before it.
func (w expiryWorkload) auditVersions(key string, writes []timedWrite) (expiredCount int) {
	var previous client.Position
	for version, err := range w.store.History(w.t.Context(), []byte(key), time.Time{}) {
		require.NoError(w.t, err)
		if version.Kind == client.ChangeDelete {
			var last timedWrite
			for _, write := range writes {
				if write.key == key && write.position.Compare(version.Position) <= 0 {
					last = write
				}
			}
			require.True(w.t, version.IsExpired)
			require.LessOrEqual(w.t, last.position.Compare(previous), 0, "key %s: write %d was deleted before a root had it", key, last.Serial)
			require.False(w.t, version.Time.Before(last.Until.Truncate(time.Millisecond)), "key %s: deleted at %s, expected from %s on", key, version.Time, last.Until)
			expiredCount++
		}
		previous = version.Position
	}
	return expiredCount
}

// auditRoots requires the earlier answer for at, with exactly the writes before it.
func (w expiryWorkload) auditRoots(at time.Time, expected []client.ShardRoot, writes []timedWrite) {
	roots, err := w.store.ListShardsAt(w.t.Context(), at)
	require.NoError(w.t, err)
	for shard, root := range roots {
		require.Equal(w.t, expected[shard].Cursor, root.Cursor, "shard %d at %s", shard, at)
	}
	for _, write := range writes {
		shard, err := w.store.Locate(w.t.Context(), []byte(write.key))
		require.NoError(w.t, err)
		if write.position.Compare(roots[shard].Position) <= 0 {
			require.Less(w.t, write.sentAt.Sub(at), maxTimeError, "the root at %s has write %d", at, write.Serial)
		} else {
			require.Less(w.t, at.Sub(write.answerAt), maxTimeError, "the root at %s lacks write %d", at, write.Serial)
		}
	}
}

func TestJumpOfAllClocksSuspendsExpiry(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		w := startExpiryWorkload(t, Config{})
		w.putRecords("kept", 200, time.Now().Add(24*time.Hour))
		w.addRule(0)
		time.Sleep(3 * time.Second)
		beforeJump := time.Now()
		w.setAllClocks(certifiedJump)
		// "kept" is due only by the jumped clock. "due" is due by the former time too, for every entry that can have the jump.
		w.putRecords("kept/late", 20, beforeJump.Add(24*time.Hour))
		w.putRecords("due", 20, beforeJump.Add(maxClockReadingAge))
		time.Sleep(10 * time.Second)
		w.InjectFaults(time.Second, "cluster_power_loss")
		time.Sleep(10 * time.Second)
		require.Equal(t, 220, w.countRecords("kept"), "records that are due only by the jumped clock")
		require.Equal(t, 20, w.countRecords("due"), "records that fell due after the jump")
		require.EqualValues(t, 4, w.countSuspendedShards())

		// Once the clocks are right, the time is set back, which ends the suspension.
		w.setAllClocks(0)
		time.Sleep(10 * time.Second)
		require.Equal(t, 220, w.countRecords(""))
		_, err := w.store.ListShardsAt(t.Context(), beforeJump)
		require.True(t, errors.Is(err, client.ErrResnapshotRequired), "%v", err)
		_, err = w.store.ListShardsAt(t.Context(), time.Now())
		require.NoError(t, err)

		// Clocks that were behind and are corrected need the operator.
		w.setAllClocks(2 * time.Hour)
		w.putRecords("due", 20, time.Now().Add(time.Hour))
		time.Sleep(10 * time.Second)
		require.Equal(t, 240, w.countRecords(""))
		w.addRule(0)
		time.Sleep(10 * time.Second)
		require.Equal(t, 220, w.countRecords(""))
		require.Zero(t, w.countSuspendedShards())
	})
}

func TestExpiryKeepsItsRateAndEndsWithItsRule(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		w := startExpiryWorkload(t, Config{})
		w.putRecords("due", 2000, time.Now())
		w.addRule(40)
		time.Sleep(20 * time.Second)
		require.InDelta(t, 2000-40*20, w.countRecords(""), 120)

		// Node 0 keeps running without the metadata group's leader or its news.
		w.GetNetwork().Isolate(0)
		time.Sleep(5 * time.Second)
		var remainingWaitMs uint32
		w.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			response, err := admin.RemoveExpiryRule(ctx, &rootdiffv1.RemoveExpiryRuleRequest{Prefix: []byte("e/")})
			remainingWaitMs = response.GetRemainingWaitMs()
			return err
		})
		require.Greater(t, remainingWaitMs, uint32(5000))
		time.Sleep(time.Duration(remainingWaitMs) * time.Millisecond)
		expected := w.countRecords("")
		w.GetNetwork().Heal()
		w.WaitUntilHealthy()
		time.Sleep(20 * time.Second)
		require.Equal(t, expected, w.countRecords(""))
		require.Positive(t, expected)
	})
}
