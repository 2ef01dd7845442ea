package recovery

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// maxNumberIncrement bounds the random step of a recovery number, which keeps two copies of one disk from arriving at the same number.
const maxNumberIncrement = 1 << 32

// State says how far a replica has proven that its disk is current. The first three values are stored.
//
//	any        ── Rollback, or a Notice of a later run ──► Polling
//	Polling    ── all other voters have answered ────────► CatchingUp
//	Polling    ── Confirmation ──────────────────────────► Confirmed
//	Confirmed  ── one voter has answered, unless alone ──► CatchingUp
//	CatchingUp ── no leader for repollTicks ─────────────► Repolling
//	Repolling  ── all other voters have answered ────────► CatchingUp
//	CatchingUp, Repolling ── RequiredEntry or Confirmation ► Proven
type State uint8

const (
	// Proven has no restriction.
	Proven State = iota
	// Polling exchanges no Raft messages. While View.CanContinueAlone, only a Confirmation ends it.
	Polling
	// CatchingUp follows a leader, but neither campaigns nor votes for a log behind Record.RequiredEntry.
	CatchingUp
	// Confirmed is Polling that needs only one answer. It is stored as Polling.
	Confirmed
	// Repolling is CatchingUp that asks again, since the only holder of an uncommitted RequiredEntry may have lost it.
	// It is stored as CatchingUp.
	Repolling
)

func (s State) String() string {
	return [...]string{"proven", "polling", "catching up", "confirmed", "repolling"}[s]
}

func (s State) getStoredState() State {
	return [...]State{Proven, Polling, CatchingUp, Polling, CatchingUp}[s]
}

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

// IsBehind reports whether a log that ends at id is less up to date than one that ends at other.
func (id EntryID) IsBehind(other EntryID) bool {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index)) < 0
}

// Record is the durable part of a Machine. ID is the type of a replica's ID.
type Record[ID ~uint64] struct {
	State         State
	RequiredEntry EntryID
	// Number is 0 before the first recovery.
	Number uint64
	// PeerNumbers is immutable, and has the highest known number of each peer that has recovered.
	PeerNumbers []Notice[ID]
}

// MarkUnproven is step 1.
func (r *Record[ID]) MarkUnproven(random *rand.Rand) {
	r.State, r.RequiredEntry = Polling, EntryID{}
	r.Number += 1 + random.Uint64N(maxNumberIncrement)
}

func (r *Record[ID]) removePeerNumber(id ID) {
	r.PeerNumbers = slices.DeleteFunc(slices.Clone(r.PeerNumbers), func(known Notice[ID]) bool { return known.ID == id })
}
