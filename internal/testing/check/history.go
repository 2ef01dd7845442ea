package check

import (
	"cmp"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const historyVersion = 4

// Hash is a root or a value hash. The zero value stands for an absent value.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:6]) }

// MarshalText returns 64 hexadecimal digits.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash %q: expected %d digits", text, 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Position orders the states of a shard.
type Position struct{ Epoch, Generation uint64 }

func (p Position) String() string { return fmt.Sprintf("(%d, %d)", p.Epoch, p.Generation) }

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Generation, other.Generation))
}

// Root is a state of a shard, as the cluster named it.
type Root struct {
	Position Position
	Hash     Hash
}

func (r Root) String() string { return fmt.Sprintf("%s at %s", r.Hash, r.Position) }

// Operation is one step of a write.
type Operation struct {
	Key string
	// Value is stored unless IsCheck is set. The zero value deletes.
	Value   Hash `json:",omitzero"`
	IsCheck bool `json:",omitzero"`
	// IfPresent and IfValue are conditions. IfValue pointing at the zero value means "absent".
	IfPresent bool  `json:",omitzero"`
	IfValue   *Hash `json:",omitzero"`
}

func (o *Operation) isSatisfiedBy(value Hash) bool {
	return (!o.IfPresent || value != Hash{}) && (o.IfValue == nil || *o.IfValue == value)
}

// Outcome is what the client learned about a write.
type Outcome string

// The outcomes. A write that was refused failed with a definite error other than a condition.
const (
	OutcomeChanged         Outcome = "changed"
	OutcomeUnchanged       Outcome = "unchanged"
	OutcomeConditionFailed Outcome = "condition_failed"
	OutcomeRefused         Outcome = "refused"
	OutcomeUnknown         Outcome = "unknown"
)

// Write is an atomic write. Its operations have distinct keys. All times in a History are monotonic
// durations since the start of the run.
type Write struct {
	// ID ascends in issue order.
	ID    int
	Shard uint32
	// IsPipelined marks the writes of the shard's single asynchronous writer. No other write has its keys.
	IsPipelined bool `json:",omitzero"`
	// IsExpiry marks the delete by an expiry rule of the key's previous write. It precedes the key's later writes.
	IsExpiry   bool `json:",omitzero"`
	Operations []Operation
	// Receipt is a key that only this write creates. If the write was not acknowledged, nothing deletes it.
	Receipt      string `json:",omitzero"`
	Call, Return time.Duration
	// ReceiptReadAt is when a read first returned the receipt, if one did, or when an expiry was known to have applied.
	ReceiptReadAt time.Duration `json:",omitzero"`
	// ReceiptMissedAt is when a read found no receipt, although a later write of the same client was acknowledged.
	ReceiptMissedAt time.Duration `json:",omitzero"`
	Outcome         Outcome
	Position        Position `json:",omitzero"`
	Error           string   `json:",omitzero"`
}

func (w *Write) isAcknowledged() bool {
	return w.Outcome == OutcomeChanged || w.Outcome == OutcomeUnchanged
}

func (w *Write) String() string {
	return fmt.Sprintf("write %d (shard %d, %s to %s, %s, position %s)", w.ID, w.Shard, w.Call, w.Return, w.Outcome, w.Position)
}

// Read is a successful Get.
type Read struct {
	Shard        uint32
	Key          string
	Value        Hash
	Call, Return time.Duration
}

// Repeat is the answer to a later write with the idempotency key of the write WriteID.
type Repeat struct {
	WriteID int
	// IsDifferent marks a repeat with another value.
	IsDifferent, UsesHTTP bool `json:",omitzero"`
	Outcome               Outcome
	Position              Position
	At                    time.Duration
}

// NoOpWrite is an acknowledged write that cannot change a key, with the shard's roots before and after it.
type NoOpWrite struct {
	Shard         uint32
	Before, After Root
	Position      Position
	IsChanged     bool
}

// WriteBackChain is a loop of a consumer that ended with write_loop, or that exceeded the depth limit.
type WriteBackChain struct {
	Shard uint32
	// Length counts the acknowledged write-backs.
	Length     int
	Start, End time.Duration
}

// ProofRead is a read of a pipelined writer's key with a proof.
type ProofRead struct {
	Shard        uint32
	Key          string
	Value        Hash
	Root         Root
	Proof        []byte
	Error        string `json:",omitzero"`
	Call, Return time.Duration
}

// ScanRecord is a line of a scan. A value that was not requested, and arrived empty, is zero.
type ScanRecord struct {
	Key   string
	Value Hash `json:",omitzero"`
}

// Scan is a scan of pipelined writers' keys, over all its attempts.
type Scan struct {
	Prefix, AfterKey   string
	Limit              int
	KeysOnly, UsesHTTP bool `json:",omitzero"`
	Records            []ScanRecord
	// Error is set if every attempt failed.
	Error        string `json:",omitzero"`
	Call, Return time.Duration
}

// RootRead is a root that must cover every write acknowledged before Call.
type RootRead struct {
	Shard        uint32
	Root         Root
	Call, Return time.Duration
}

// TimeRead is a read of a shard's root at a whole second, and of one key's value then.
type TimeRead struct {
	Shard uint32
	// At is the second, on the clock of the other times.
	At           time.Duration
	Root         Root
	Key          string
	Value        Hash
	Call, Return time.Duration
}

// Expiry is a value with a deadline that was no longer its key's at MissedAt.
type Expiry struct {
	Key                string
	Value              Hash
	Deadline, MissedAt time.Duration
}

// Doorbell is a notification that a watcher received.
type Doorbell struct {
	// Watcher is below History.WatcherCount for a watcher that stays connected, and equal to it for the one that
	// reconnects through HTTP.
	Watcher   int
	Shard     uint32
	PriorRoot Hash
	Root      Root
	At        time.Duration
}

// Arrivals holds, for every shard of the cluster, when one subscriber had a position that was committed before a pause.
type Arrivals struct {
	Protocol, Cause string
	// IsNew marks a subscriber that connected at HealedAt.
	IsNew    bool `json:",omitzero"`
	HealedAt time.Duration
	// Expected and Times are indexed by shard. A time of 0 means that the position did not arrive.
	Expected []Position
	Times    []time.Duration
}

// FreshnessClaim is a consumer's position in a shard when a heartbeat did not list that shard as stale.
type FreshnessClaim struct {
	Consumer string
	Shard    uint32
	Position Position
	At       time.Duration
	Filter   Filter `json:",omitzero"`
}

// Change is a line of a diff. Kind is "add", "update" or "delete". Values that were not requested,
// and arrived empty, are zero.
type Change struct {
	Kind            string
	Key             string
	Value, OldValue Hash `json:",omitzero"`
}

// Filter holds the options that shape a diff.
type Filter struct {
	Prefixes            []string `json:",omitzero"`
	KeysOnly, OldValues bool     `json:",omitzero"`
}

func (f Filter) selectsKey(key string) bool {
	return len(f.Prefixes) == 0 || slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Diff is one diff, over all the calls that resumed it.
type Diff struct {
	Shard  uint32
	Filter Filter
	// From is nil in a snapshot.
	From *Root
	// IsFromInvalid marks a From that the shard never had.
	IsFromInvalid bool `json:",omitzero"`
	// IsHeld marks a From that a hold must keep.
	IsHeld   bool `json:",omitzero"`
	UsesHTTP bool `json:",omitzero"`
	// To is the requested target, or nil for the current root.
	To *Root
	// Targets lists the distinct targets that the pages named.
	Targets           []Root
	Changes           []Change
	ResumeCount       int
	IsDone, IsRefused bool
	// IsFailed marks a diff whose every attempt ended with another error than a refusal.
	IsFailed     bool   `json:",omitzero"`
	Error        string `json:",omitzero"`
	Call, Return time.Duration
	// TargetCall is the start of the attempt that returned the first page.
	TargetCall time.Duration `json:",omitzero"`
}

// Batch is a batch that a follower stored, atomically with its cursor.
type Batch struct {
	Shard                              uint32
	PreviousCursor, Cursor             string
	SnapshotBegin, SnapshotEnd, IsDone bool `json:",omitzero"`
	Target                             Root
	Changes                            []Change
	// A batch with IsCaughtUp must cover every write acknowledged before FollowCall.
	IsCaughtUp bool `json:",omitzero"`
	FollowCall time.Duration
	// IsAfterCrash marks the shard's first batch since the follower crashed.
	IsAfterCrash bool `json:",omitzero"`
	At           time.Duration
}

// StoredCursor is a cursor and the root that it names.
type StoredCursor struct {
	Cursor string
	Root   Root
}

// Follower is the life of one consumer's storage across crashes.
type Follower struct {
	// Initial is indexed by shard. It is nil if the storage starts empty.
	Initial  []StoredCursor `json:",omitzero"`
	Filter   Filter
	UsesHTTP bool `json:",omitzero"`
	Batches  []Batch
	// IsFinal marks a follower that ran until the end.
	IsFinal bool
	// Errors holds the errors that ended Follow, other than the crashes.
	Errors []string
}

// Snapshot is the contents of a shard; on a shared cluster, only the keys of the run.
type Snapshot struct {
	Root     Root
	Contents map[string]Hash
}

// Fault is a fault that was injected from Start until End. The cluster was healthy again at RecoveredAt.
type Fault struct {
	Kind, Detail            string
	Start, End, RecoveredAt time.Duration
}

// Pause is an interval in which no write was issued. It had no fault from HealedAt to End.
type Pause struct {
	Cause         string
	HealedAt, End time.Duration
}

// Stall is an interval without faults in which subscribers did not read.
type Stall struct {
	// BaselineStart begins the interval before Start whose write latency is the reference.
	BaselineStart, Start, End time.Duration
	Subscribers               []StalledSubscriber
}

// StalledSubscriber is what a subscriber found when it read its stream again.
type StalledSubscriber struct {
	Endpoint string
	// Error ended the stream. It is empty if the stream was still open.
	Error string
}

// History is the record of one run.
type History struct {
	Version int
	Seed    uint64
	// ShardCount is the number of shards under test, which are those from 0.
	ShardCount, WatcherCount int
	Retention, Duration      time.Duration
	// IsShared means that other clients wrote to the shards, so their full contents are not known.
	IsShared bool
	// IsExternal means that the run did not control the cluster.
	IsExternal bool
	// ClockJumpedAt is when a node's wall clock was first set wrong, and SecondClockJumpedAt when that of a second node was, or 0.
	ClockJumpedAt, SecondClockJumpedAt time.Duration
	// SearchStepLimit is that of Options.
	SearchStepLimit int

	// Initial and Final are indexed by shard. Final is empty if it could not be read.
	Initial, Final  []Snapshot
	Writes          []*Write
	Reads           []Read
	Repeats         []Repeat
	NoOpWrites      []NoOpWrite
	WriteBackChains []WriteBackChain
	ProofReads      []ProofRead
	Scans           []*Scan
	RootReads       []RootRead
	TimeReads       []TimeRead
	Expiries        []Expiry
	Doorbells       []Doorbell
	Arrivals        []*Arrivals
	FreshnessClaims []FreshnessClaim
	Diffs           []*Diff
	Followers       []*Follower
	// Group, SharedCopies and Hold are nil on an external cluster.
	SharedCopies []*SharedCopy
	Group        *Group
	Hold         *Hold
	Faults       []Fault
	HostStalls   HostStalls
	Pauses       []Pause
	Stall        Stall

	ReconciledCopies []*ReconciledCopy

	// Failures lists node crashes, recoveries that timed out, and errors that ended a client.
	Failures []string
}

// Save writes the history as gzip-compressed JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // It fails only for an invalid level.
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// LoadHistory reads a file that Save wrote.
func LoadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history := &History{}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(history)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if history.Version != historyVersion {
		return nil, fmt.Errorf("%s: expected history version %d, actual %d", path, historyVersion, history.Version)
	}
	return history, nil
}
