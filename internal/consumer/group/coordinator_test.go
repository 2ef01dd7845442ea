package group

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	shardCount   = 512
	stepInterval = 50 * time.Millisecond
)

type simulatedMember struct {
	shards          []uint32
	nextHeartbeatAt time.Time
	// A proxy sends the heartbeats of a member that needs a keep-alive, also while that is paused.
	needsKeepAlive, isPaused bool
}

// simulation runs members that follow the protocol, and fails the test if two of them have one shard.
type simulation struct {
	*testing.T
	random      *rand.Rand
	now         time.Time
	coordinator *Coordinator // nil while it is away.
	members     map[string]*simulatedMember
	joinCount   int
	// grantCount is the number of times that a member gained a shard.
	grantCount int
}

func newSimulation(t *testing.T, seed uint64, memberCount int) *simulation {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), members: map[string]*simulatedMember{}}
	s.coordinator = NewCoordinator(nil, 0, s.now)
	s.addMembers(memberCount)
	s.run(3 * time.Second)
	s.requireBalance()
	s.grantCount = 0
	return s
}

func (s *simulation) addMembers(count int) {
	for range count {
		s.joinCount++
		s.members[fmt.Sprint(s.joinCount)] = &simulatedMember{nextHeartbeatAt: s.now.Add(time.Duration(s.random.Int64N(int64(wire.GroupHeartbeatInterval))))}
	}
}

func (s *simulation) drawMemberID() string {
	return slices.Sorted(maps.Keys(s.members))[s.random.IntN(len(s.members))]
}

func (s *simulation) run(duration time.Duration) {
	ids := slices.Sorted(maps.Keys(s.members))
	for range duration / stepInterval {
		s.now = s.now.Add(stepInterval)
		var heartbeats []*rootdiffv1.GroupHeartbeat
		for _, id := range ids {
			if m := s.members[id]; s.coordinator != nil && !m.nextHeartbeatAt.After(s.now) {
				heartbeats = append(heartbeats, &rootdiffv1.GroupHeartbeat{Group: "billing", Member: id, Shards: m.shards, NeedsKeepAlive: m.needsKeepAlive})
				if m.needsKeepAlive && !m.isPaused {
					heartbeats = append(heartbeats, &rootdiffv1.GroupHeartbeat{Group: "billing", Member: id, IsConfirmation: true})
				}
			}
		}
		if len(heartbeats) == 0 {
			continue
		}
		for index, result := range s.coordinator.ApplyHeartbeats(heartbeats, newTopology(shardCount), s.now) {
			require.NoError(s, result.Err)
			if !heartbeats[index].IsConfirmation {
				s.adoptShards(s.members[heartbeats[index].Member], result.Assignment)
			}
		}
		s.listOwners()
	}
}

func (s *simulation) adoptShards(m *simulatedMember, assignment *rootdiffv1.GroupAssignment) {
	shards := assignment.Shards
	m.nextHeartbeatAt = s.now.Add(cmp.Or(time.Duration(assignment.NextHeartbeatMs)*time.Millisecond, wire.GroupHeartbeatInterval))
	if slices.ContainsFunc(m.shards, func(shard uint32) bool { return !containsShard(shards, shard) }) {
		m.nextHeartbeatAt = s.now
	}
	for _, shard := range shards {
		if !containsShard(m.shards, shard) {
			s.grantCount++
		}
	}
	m.shards = shards
}

func (s *simulation) listOwners() map[uint32]string {
	owners := map[uint32]string{}
	for id, m := range s.members {
		for _, shard := range m.shards {
			if m.isPaused {
				break
			} else if owners[shard] != "" {
				s.Fatalf("shard %d has the members %s and %s", shard, owners[shard], id)
			}
			owners[shard] = id
		}
	}
	return owners
}

func (s *simulation) requireBalance() {
	s.Helper()
	require.Len(s, s.listOwners(), shardCount)
	for id, m := range s.members {
		require.Contains(s, []int{shardCount / len(s.members), (shardCount-1)/len(s.members) + 1}, len(m.shards), "member %s", id)
	}
}

func TestOnlyTheShardsThatMustMoveDo(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(t, seed, 2+int(seed)*9)
		for range 20 {
			s.grantCount = 0
			if len(s.members) == 1 || s.random.IntN(2) == 0 {
				s.addMembers(1)
				s.run(2 * time.Second)
				require.Equal(t, shardCount/len(s.members), s.grantCount)
			} else {
				id := s.drawMemberID()
				expectedCount := len(s.members[id].shards)
				delete(s.members, id)
				s.run(wire.GroupLeaseDuration + stepInterval)
				require.Equal(t, expectedCount, s.grantCount)
			}
			s.requireBalance()
		}
	}
}

func TestChurnNeverGivesAShardTwoMembers(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulation(t, seed, 8)
		for range 100 {
			switch id := s.drawMemberID(); s.random.IntN(3) {
			case 0:
				s.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{{Group: "billing", Member: id, IsLeaving: true}}, newTopology(shardCount), s.now)
				delete(s.members, id)
			case 1:
				delete(s.members, id)
			}
			s.addMembers(max(s.random.IntN(3), 2-len(s.members)))
			s.run(time.Duration(s.random.IntN(20)) * stepInterval)
		}
		s.run(4 * time.Second)
		s.requireBalance()
	}
}

// The crashing member dies before it reads anything, so a shard counts as read only while a healthy member has it (report-1).
// A loop is known from its first expiry, and the run that joined just before that expires a lease later.
func TestCrashLoopLeavesNoShardUnreadBeyondTwoLeases(t *testing.T) {
	for _, lifetime := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		for _, restartDelay := range []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint(lifetime, ",", restartDelay), func(t *testing.T) {
				s := newSimulation(t, 1, 2)
				var unreadDurations [shardCount]time.Duration
				var longest time.Duration
				runAndMeasure := func(duration time.Duration) {
					for range duration / stepInterval {
						s.run(stepInterval)
						for shard := range uint32(shardCount) {
							unreadDurations[shard] += stepInterval
							longest = max(longest, unreadDurations[shard])
							if containsShard(s.members["1"].shards, shard) || containsShard(s.members["2"].shards, shard) {
								unreadDurations[shard] = 0
							}
						}
					}
				}
				for end := s.now.Add(20 * time.Second); s.now.Before(end); {
					s.addMembers(1)
					id := fmt.Sprint(s.joinCount)
					s.members[id].nextHeartbeatAt = s.now
					runAndMeasure(lifetime)
					delete(s.members, id)
					runAndMeasure(restartDelay)
				}
				require.LessOrEqual(t, longest, 2*wire.GroupLeaseDuration+2*stepInterval)
				s.addMembers(1)
				s.run(4 * time.Second)
				s.requireBalance()
			})
		}
	}
}

func TestNewMembersKeepTheirShareWhenAnotherCrashes(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.addMembers(1)
	s.members["2"].nextHeartbeatAt = s.now
	s.run(stepInterval)
	delete(s.members, "2")
	s.run(wire.GroupHeartbeatInterval)
	s.addMembers(2)
	for range 4 * time.Second / stepInterval {
		earlierCounts := []int{len(s.members["3"].shards), len(s.members["4"].shards)}
		s.run(stepInterval)
		require.GreaterOrEqual(t, len(s.members["3"].shards), min(earlierCounts[0], shardCount/4))
		require.GreaterOrEqual(t, len(s.members["4"].shards), min(earlierCounts[1], shardCount/4))
	}
	s.requireBalance()
}

func TestMembersKeepTheirShardsAcrossAnAbsentCoordinator(t *testing.T) {
	for name, isReplaced := range map[string]bool{"paused": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, 30)
			s.members["1"].needsKeepAlive = true
			owners, coordinator := s.listOwners(), s.coordinator
			s.coordinator = nil
			s.run(time.Minute)
			s.coordinator = coordinator
			if isReplaced {
				s.coordinator = NewCoordinator(nil, 0, s.now)
			}
			for _, m := range s.members {
				m.nextHeartbeatAt = s.now.Add(time.Duration(s.random.Int64N(int64(3 * time.Second))))
			}
			s.run(10 * time.Second)
			require.Equal(t, owners, s.listOwners())
			require.Zero(t, s.grantCount)
		})
	}
}

func TestProxyKeepsItsShardsIfItIsTheFirstToReachANewCoordinator(t *testing.T) {
	result := newHarness(t, 2).sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{1}, NeedsKeepAlive: true})
	require.Equal(t, []uint32{1}, result.Assignment.Shards)
}

func TestProxyDoesNotKeepAPausedMemberAlive(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.addMembers(1)
	proxied := s.members["4"]
	proxied.needsKeepAlive = true
	s.run(3 * time.Second)
	s.requireBalance()
	proxied.isPaused = true
	s.run(wire.GroupLeaseDuration + wire.GroupHeartbeatInterval)
	require.Len(t, s.listOwners(), shardCount)
	s.run(10 * time.Second)
	require.Empty(t, proxied.shards)
	proxied.isPaused = false
	s.run(3 * time.Second)
	s.requireBalance()
}

func TestThousandsOfMembersRejoin(t *testing.T) {
	s := newSimulation(t, 1, 3000)
	clear(s.members)
	s.addMembers(3000)
	s.run(3 * time.Second)
	s.requireBalance()
}

func TestFleetThatRejoinsSlowlyIsDividedOnce(t *testing.T) {
	s := newSimulation(t, 1, 30)
	clear(s.members)
	for range 30 {
		s.addMembers(1)
		s.members[fmt.Sprint(s.joinCount)].nextHeartbeatAt = s.now
		s.run(3 * stepInterval)
	}
	s.run(time.Second)
	s.requireBalance()
	require.Equal(t, shardCount, s.grantCount)
}

func TestInvalidHeartbeatsAreRefused(t *testing.T) {
	topology := &rootdiffv1.Topology{ClusterId: append(make([]byte, 15), 1), ShardCount: shardCount}
	foreignCursor := string((&client.Doorbell{}).Cursor())
	for expected, heartbeats := range map[apierror.Code][]*rootdiffv1.GroupHeartbeat{
		apierror.InvalidArgument: {{Member: "a"}, {Group: "g"}, {Group: "\xff", Member: "a"}, {Group: "g", Member: "a", Shards: []uint32{shardCount}},
			{Group: "g", Cursors: []string{"damaged"}, IsConfirmation: true}, {Group: "g", Cursors: []string{"g2.0.1.0"}, IsConfirmation: true},
			{Group: "g", Member: "a", Cursors: []string{wire.Receipt{Cursor: "damaged"}.String()}, StoresCursors: true, ProcessId: 1},
			{Group: "g", Member: "a", StoresCursors: true}, {Group: "g", IsConfirmation: true, IsLeaving: true}},
		apierror.TooLarge:   {{Group: "g", Member: "a", Prefixes: [][]byte{make([]byte, wire.MaxKeyBytes), slices.Repeat([]byte{1}, wire.MaxKeyBytes)}}},
		apierror.Resnapshot: {{Group: "g", Cursors: []string{foreignCursor}, IsConfirmation: true}},
	} {
		for _, heartbeat := range heartbeats {
			_, err := ValidateHeartbeat(heartbeat, topology)
			require.ErrorIs(t, err, expected)
		}
	}
	valid, err := ValidateHeartbeat(&rootdiffv1.GroupHeartbeat{Group: "g", Member: "a", Cursors: []string{foreignCursor}}, topology)
	require.NoError(t, err)
	require.Empty(t, valid.Cursors)
}
