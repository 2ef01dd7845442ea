package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const (
	shortRetention = 8 * time.Second
	stepInterval   = 50 * time.Millisecond
)

var (
	minExpiryAge = shortRetention + wire.GetRetentionMargin(shortRetention)
	// maxExpiryAge holds if the entry that carries the horizon commits at once.
	maxExpiryAge = minExpiryAge + maxCountedCommitDelay + wire.GetRetentionMargin(shortRetention)/samplesPerMargin
)

// newConfirmedRetention returns a policy that is also confirmed at the future times that tests propose at.
func newConfirmedRetention(period time.Duration) func() wire.RetentionPolicy {
	return func() wire.RetentionPolicy {
		return wire.RetentionPolicy{Period: period, ConfirmedAt: time.Now().AddDate(1, 0, 0)}
	}
}

type pendingEntry struct {
	multiraft.Proposal
	commitAt time.Time
}

type supersededRoot struct {
	wire.Root
	supersededAt time.Time
}

// expiryFixture commits entries with a latency, in synctest's time. It fails the test if a root expires
// less than minExpiryAge after the commit that superseded it.
type expiryFixture struct {
	*fixture
	pending      []pendingEntry
	retained     []supersededRoot
	writeCount   uint64
	expiredCount int
	// maxRetainedAge is the longest time for which a superseded root was served.
	maxRetainedAge time.Duration
}

func runExpiryTest(t *testing.T, name string, test func(*expiryFixture)) {
	t.Run(name, func(t *testing.T) {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := &expiryFixture{fixture: newFixture(t)}
			f.manager.config.GetRetention = newConfirmedRetention(shortRetention)
			test(f)
		})
	})
}

// commitEntries applies the pending entries that are due at deadline.
func (f *expiryFixture) commitEntries(deadline time.Time) {
	store := f.replica.store
	for ; len(f.pending) > 0 && !f.pending[0].commitAt.After(deadline); f.pending = f.pending[1:] {
		previous := store.GetCurrentRoot()
		f.applyProposal(f.pending[0].Proposal)
		if store.GetCurrentRoot() != previous && previous.Position != (wire.Position{}) {
			f.retained = append(f.retained, supersededRoot{previous, time.Now()})
		}
	}
	for ; len(f.retained) > 0; f.retained = f.retained[1:] {
		root, age := f.retained[0].Root, time.Since(f.retained[0].supersededAt)
		_, err := store.ReadDiffPage(history.DiffRequest{From: &root, To: store.GetCurrentRoot()})
		if !errors.Is(err, history.ErrRootNotRetained) {
			require.NoError(f, err)
			f.maxRetainedAge = max(f.maxRetainedAge, age)
			return
		}
		require.GreaterOrEqual(f, age, minExpiryAge, "root %s expired early", root)
		f.expiredCount++
	}
}

// runLeader asks for a proposal every stepInterval for duration, after a write if hasWrites is true.
func (f *expiryFixture) runLeader(duration, commitLatency time.Duration, hasWrites bool) {
	for range duration / stepInterval {
		time.Sleep(stepInterval)
		if hasWrites {
			f.writeCount++
			command := newCommand(1, f.writeCount, newPut("k", fmt.Sprint(f.writeCount)))
			command.AcknowledgedSequence = f.writeCount - 1
			f.propose(command)
		}
		if proposal, _ := f.replica.TakeProposal(time.Now()); proposal.Data != nil {
			f.pending = append(f.pending, pendingEntry{proposal, time.Now().Add(commitLatency)})
		}
		f.commitEntries(time.Now())
	}
}

// changeLeader starts a new term after outage. Its leader commits the pending entries of the old one.
func (f *expiryFixture) changeLeader(outage time.Duration) {
	f.replica.SetLeader(false)
	time.Sleep(outage)
	f.pending = append(f.pending, pendingEntry{})
	f.commitEntries(time.Now().Add(time.Hour))
	f.replica.SetLeader(true)
}

func TestSlowCommitsDoNotPostponeExpiry(t *testing.T) {
	runExpiryTest(t, "burst", func(f *expiryFixture) {
		f.runLeader(6*time.Second, 1500*time.Millisecond, true)
		f.runLeader(20*time.Second, 0, false)
		require.Empty(f, f.retained)
		require.LessOrEqual(f, f.maxRetainedAge, maxExpiryAge)
	})
	for _, latency := range []time.Duration{0, 450 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		runExpiryTest(t, fmt.Sprint("latency ", latency), func(f *expiryFixture) {
			f.runLeader(40*time.Second, latency, true)
			require.LessOrEqual(f, f.maxRetainedAge, maxExpiryAge+latency)
			require.Positive(f, f.expiredCount)
		})
	}
}

func TestRetentionStartsAtTheCommitAfterAPause(t *testing.T) {
	for name, resume := range map[string]func(*expiryFixture){
		"proposal first": func(*expiryFixture) {},
		"commit first":   func(f *expiryFixture) { f.commitEntries(time.Now()) },
		"then a leader change": func(f *expiryFixture) {
			f.runLeader(time.Second, 0, true)
			f.changeLeader(0)
		},
	} {
		runExpiryTest(t, name, func(f *expiryFixture) {
			f.runLeader(time.Second, 200*time.Millisecond, true)
			time.Sleep(5 * time.Second)
			resume(f)
			f.runLeader(minExpiryAge+time.Second, 0, false)
			require.Positive(f, f.expiredCount)
			require.Empty(f, f.retained)
		})
	}
}

func TestTimeWithoutALeaderExpiresNothing(t *testing.T) {
	runExpiryTest(t, "outage", func(f *expiryFixture) {
		f.runLeader(3*time.Second, time.Second, true)
		f.changeLeader(time.Minute)
		f.runLeader(5*time.Second, 0, true)
		require.NotEmpty(f, f.retained)
		require.Zero(f, f.expiredCount)
	})
}

func TestUnconfirmedRetentionExpiresNothing(t *testing.T) {
	for name, getConfirmationTime := range map[string]func() time.Time{"never confirmed": func() time.Time { return time.Time{} }, "cut off": time.Now} {
		runExpiryTest(t, name, func(f *expiryFixture) {
			f.runLeader(5*time.Second, 0, true)
			policy := wire.RetentionPolicy{Period: shortRetention, ConfirmedAt: getConfirmationTime()}
			f.manager.config.GetRetention = func() wire.RetentionPolicy { return policy }
			f.runLeader(30*time.Second, 0, true)
			f.changeLeader(0)
			f.runLeader(20*time.Second, 0, true)
			require.Zero(f, f.expiredCount)

			f.manager.config.GetRetention = newConfirmedRetention(shortRetention)
			f.runLeader(minExpiryAge+time.Second, 0, false)
			require.Empty(f, f.retained)
		})
	}
}

func TestNoScheduleExpiresARootEarly(t *testing.T) {
	for seed := range uint64(6) {
		runExpiryTest(t, fmt.Sprint("seed ", seed), func(f *expiryFixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawDuration := func() time.Duration {
				return time.Duration(random.Int64N(int64(16*time.Second))) >> random.IntN(7)
			}
			for range 60 {
				f.runLeader(drawDuration(), drawDuration(), random.IntN(4) > 0)
				switch random.IntN(8) {
				case 0:
					f.changeLeader(drawDuration())
				case 1, 2:
					time.Sleep(drawDuration())
				}
			}
			require.Positive(f, f.expiredCount)
		})
	}
}
