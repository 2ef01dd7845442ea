package client

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Error is a failure with a Code. errors.Is(err, ErrNotFound) and the like match it.
type Error = apierror.Error

// Code is an error class, with the same text as in the gRPC and HTTP APIs.
type Code = apierror.Code

// The error classes. A write that fails with any of them but ErrOutcomeUnknown was not applied and
// never will be. A request that a context ended also matches that context's error.
const (
	ErrResnapshotRequired = apierror.Resnapshot
	ErrNotFound           = apierror.NotFound
	ErrConditionFailed    = apierror.ConditionFailed
	ErrInvalidArgument    = apierror.InvalidArgument
	ErrTooLarge           = apierror.TooLarge
	ErrDiskFull           = apierror.DiskFull
	ErrWriteLoop          = apierror.WriteLoop
	ErrOverloaded         = apierror.Overloaded
	ErrUnavailable        = apierror.Unavailable
	ErrOutcomeUnknown     = apierror.OutcomeUnknown
	ErrUnauthenticated    = apierror.Unauthenticated
	ErrPermissionDenied   = apierror.PermissionDenied
	ErrInternal           = apierror.Internal
)

// Position orders the states of one shard: {Epoch, Generation uint64}. It never restarts.
type Position = wire.Position

// Change is the net change of one key between two roots: {Kind, Depth, IsExpired, Key, Value, OldValue}.
type Change = wire.Change

// ChangeKind says how a key differs between two roots.
type ChangeKind = wire.ChangeKind

// The change kinds.
const (
	ChangeAdd    = wire.ChangeAdd
	ChangeUpdate = wire.ChangeUpdate
	ChangeDelete = wire.ChangeDelete
)

// Operation is one step of an atomic batch: {Kind, Condition, Key, Value, ValueHash}.
type Operation = wire.Operation

// OperationKind says what an Operation does to its key.
type OperationKind = wire.OperationKind

// ConditionKind says what must hold for an Operation's key before its batch.
type ConditionKind = wire.ConditionKind

// The operation and condition kinds. OperationCheck only evaluates its condition.
const (
	OperationPut    = wire.OperationPut
	OperationDelete = wire.OperationDelete
	OperationCheck  = wire.OperationCheck

	ConditionNone      = wire.ConditionNone
	ConditionAbsent    = wire.ConditionAbsent
	ConditionPresent   = wire.ConditionPresent
	ConditionValueHash = wire.ConditionValueHash
)

// WriteResult describes an acknowledged write.
type WriteResult struct {
	Shard uint32
	// Position is the shard's position after the write. Writes committed together share it.
	Position Position
	// Changed is false if the write left every key as it was.
	Changed bool
	// Replaced is true if a write with ReportReplacement changed a key that existed.
	Replaced bool
}

// Record is a key and its value. Scan leaves ValueHash unset; tree.HashValue computes it.
type Record struct {
	Key       []byte
	Value     []byte
	ValueHash tree.Hash
}

// ProvenRecord is a Record, or its absence, with a proof that leads to a published root.
type ProvenRecord struct {
	Record
	Found bool
	// Proof is the input of tree.VerifyProof.
	Proof []byte
	// Root has no Leader set.
	Root ShardRoot
}

// ShardRoot is a published root of a shard.
type ShardRoot struct {
	Shard    uint32
	Position Position
	Root     tree.Hash
	// Cursor has no filter, so it can start a diff with any prefixes.
	Cursor Cursor
	// Leader is the node ID of the shard's leader.
	Leader uint32
}

// ScanOptions selects the records of a Scan.
type ScanOptions struct {
	Prefix []byte
	// AfterKey skips the keys up to and including it, in the order of the scan.
	AfterKey []byte
	// Reverse returns the keys in descending order.
	Reverse bool
	// Limit is the maximum record count; 0 means no limit.
	Limit    uint64
	KeysOnly bool
	// At, unless zero, scans the roots that ListShardsAt returns for it.
	At time.Time
	// ReuseBytes is as in DiffOptions: a record is valid only until the next iteration.
	ReuseBytes bool
}

// Doorbell announces a shard's latest root. Intermediate roots may be skipped.
type Doorbell struct {
	Shard uint32
	// Depth is the minimum write-back depth of the changes that the doorbell covers.
	Depth    uint8
	Position Position
	// PriorRoot is the root last delivered to this Watch or named in its cursor; zero if there is none.
	PriorRoot tree.Hash
	Root      tree.Hash

	clusterID ClusterID
}

// WatchOptions selects the doorbells of a Watch.
type WatchOptions struct {
	// Shards is the set of shards; empty means all.
	Shards []uint32
	// Cursors suppresses the doorbells at or below them.
	Cursors []Cursor
	// OnHeartbeat receives the watched shards that have no recent quorum confirmation (all of them
	// while no relay is reachable), about three times a second. It never runs concurrently with the
	// handler. In the first second, it is not called before every shard has been confirmed.
	OnHeartbeat func(staleShards []uint32)
	// ReuseDoorbells makes the handler's slice valid only until it returns, which saves an allocation of about
	// 100 bytes per doorbell. It is off by default because a retained slice would be overwritten. Turn it on
	// in a process with hundreds of watches. See journal/returned-slices.md.
	ReuseDoorbells bool
}

// DiffOptions selects a diff of one shard.
type DiffOptions struct {
	Shard uint32
	// From is a cursor or a bare root (NewRootCursor). Empty means a snapshot. A cursor from the middle
	// of a diff resumes that diff and ends at its target; if To names another root, Diff then
	// continues to it, and key order restarts.
	From Cursor
	// To is a cursor or a bare root. Empty means a root that covers every acknowledged write.
	To Cursor
	// Prefixes limits the diff to keys with one of them. It must not be wider than the filter of From.
	Prefixes [][]byte
	// FormerPrefixes is the filter of From. It is needed only to narrow a filter of over 256 bytes, of which a cursor has a digest.
	FormerPrefixes [][]byte
	KeysOnly       bool
	OldValues      bool
	// RevertedKeys also returns the keys that changed and changed back: as an update, or as a delete if the key is absent.
	// From a held root it may omit a key that differed only at roots that have expired. From a root before a recovery from a lost
	// quorum, the diff fails with ErrResnapshotRequired.
	RevertedKeys bool
	// ReuseBytes makes a page's Changes, keys and values valid only until the handler returns, so that a long diff
	// allocates almost nothing. It is off by default because a retained slice would be overwritten. Turn it
	// on if the handler copies or encodes what it keeps. See journal/interfaces.md.
	ReuseBytes bool
	// Encode, if set, converts the changes of each page to Page.Encoded, which then replaces Page.Changes. It runs
	// on several goroutines and ahead of the handler, so that a conversion to another format does not limit a
	// long diff. It may see a page that is never delivered, and must not retain changes or their bytes.
	Encode func(changes []Change) []byte
}

// Page is a part of a diff. Unless ReuseBytes is set, the handler owns it and may retain, modify and
// append to its slices. A retained key or value keeps the whole page in memory.
type Page struct {
	// Changes is in key order, and may be empty.
	Changes []Change
	// Encoded is the result of DiffOptions.Encode for ChangeCount changes.
	Encoded     []byte
	ChangeCount int
	// Cursor resumes after Changes.
	Cursor Cursor
	// Done marks the last page.
	Done bool
	// Position and Root name the target of the diff.
	Position Position
	Root     tree.Hash
}

// Partition selects the shards whose index modulo Count is Index. The zero value selects all.
type Partition struct {
	Index, Count uint32
}

// FollowOptions selects what Follow delivers.
type FollowOptions struct {
	// Shards is the set of shards; empty means all, or those of Partition. If it is empty and every
	// prefix contains a complete {tag}, the shards that cannot hold such keys are left out.
	Shards    []uint32
	Partition Partition
	// Group shares the shards with the other members that have this name and the same Prefixes, in place
	// of Shards and Partition. All of them must agree on StoreCursors, FencedSink and StandbyOnly. Without StoreCursors, a
	// dead member's shards pass to the others within 3 s. Two members can briefly read one shard, so the handler must
	// still swap the cursor.
	Group string
	// GroupMember is a unique ID that keeps its shards across a restart of up to 2 s. Without it, Follow
	// picks an ID and passes its shards on as soon as it returns. With StoreCursors, starting a member declares
	// that the earlier one with its ID applies no further batch; if that still runs, it fails with ErrConditionFailed.
	GroupMember string
	// GroupRunID is for Confirmation.RunID. Draw a random one at each start of the consumer.
	GroupRunID string
	// StoreCursors continues each shard from the cursor that the cluster has stored for Group, in place
	// of LoadCursors. Delivery is then at least once: after a crash, the last few seconds are repeated.
	// Until a shard's first batch with CaughtUp, keys that changed and changed back are delivered too. No
	// handler call starts while the member cannot renew its lease.
	//
	// A shard passes on only when its member has finished or confirmed every batch. The shards of a killed member
	// therefore wait for a member with the same GroupMember, or for "rootdiff consumer remove GROUP --member ID".
	// Meanwhile the other members list them as stale, and OnError receives a BlockedGroupError.
	StoreCursors bool
	// FencedSink, with StoreCursors, passes the shards of a killed, paused or disconnected member on within 3 s. That member may
	// still apply a batch, so FencedSink is off by default. Turn it on if the handler takes only keys that are written once, or if it:
	//   - writes a key, or its tombstone, only if Batch.Version is not below the version stored with it, and
	//   - at SnapshotEnd raises the shard's minimum version to Batch.Version, below which rows count as absent.
	// Every diff then has the keys that changed and changed back. After a restore, OnAssign also lists each shard that the cluster
	// no longer has, for one empty snapshot. See journal/stored-cursors.md.
	FencedSink bool
	// StandbyOnly delivers only what the standby site has stored, so that the loss of the primary site takes nothing back and causes no
	// resnapshot. It is off by default because each batch waits for that site, and shards are stale while it is unreachable. Turn it on
	// if the handler's effects cannot be undone. It has no effect on a shard without a standby replica. See journal/standby-site.md.
	StandbyOnly bool
	// NeedsKeepAlive is for a proxy: the member has shards only while somebody calls ConfirmCursors with
	// its GroupMember about every 500 ms.
	NeedsKeepAlive bool
	// OnAssign receives the member's shards whenever they change, while no handler runs.
	OnAssign func(shards []uint32)
	// Prefixes limits changes to keys with one of them. It must not be wider than a cursor's filter.
	Prefixes [][]byte
	// FormerPrefixes is as in DiffOptions.
	FormerPrefixes [][]byte
	KeysOnly       bool
	OldValues      bool
	// ReuseBytes is as in DiffOptions, and applies to the Batch too.
	ReuseBytes bool
	// LoadCursors returns the stored cursors by shard. A shard without one starts with a snapshot. It
	// is called at the start, after each assignment of a Group, with backoff after a handler error, and without a Group before an
	// expired cursor ends Follow, but never while a handler runs.
	// If it is nil and StoreCursors is false, every shard starts with a snapshot and a handler error ends Follow.
	LoadCursors func(ctx context.Context) (map[uint32]Cursor, error)
	// AllowResnapshot starts a new snapshot of a shard whose cursor is refused, instead of failing with
	// ErrResnapshotRequired. It recovers from an outage longer than the retention period unattended. It
	// is off because the handler must then drop the keys that the snapshot does not contain; turn it on
	// for a handler that honours SnapshotBegin and SnapshotEnd (journal/client.md).
	AllowResnapshot bool
	// ReadCopy, if set, replaces every snapshot by a reconciliation (see Reconcile): of a shard without a cursor,
	// and of one whose cursor is refused. The handler then never sees SnapshotBegin, and gets deletions as changes.
	// It runs like the handler, and its errors count as the handler's. With OldValues, it must yield values.
	ReadCopy CopyReader
	// Concurrency is the maximum number of concurrent handler calls, each for a different shard.
	// 0 means 1.
	Concurrency int
	// ConsumerName overrides Config.ConsumerName. A Group is listed under its own name instead.
	ConsumerName string
	// DeferConfirmation says that the handler only passes batches on, so its return does not mean that
	// they are applied. The consumer's lag is then unknown, except in a group that calls ConfirmCursors.
	// With StoreCursors, Batch.Cursor then also names the member's lease, and only ConfirmCursors accepts it.
	// A batch whose handler fails or calls StopFollow counts as passed on too.
	DeferConfirmation bool
	// OnHeartbeat is as in WatchOptions, except that it may run concurrently with the handler, and also
	// lists the shards that are at least 1.5 s behind, if they had caught up or their last read failed. After
	// an outage a shard stays listed until the handler has the changes that were made during it.
	OnHeartbeat func(staleShards []uint32)
	// OnError receives each handler, LoadCursors or internal server error that Follow is about to
	// retry. If it is nil, they are logged with log/slog.
	OnError func(err error)
}

// Batch is a part of one shard's diff. Store Cursor in place of PreviousCursor in the same
// transaction as the effects of Changes, and fail if the stored cursor is not PreviousCursor.
// The handler owns it, as it does a Page.
type Batch struct {
	Shard uint32
	// Changes is in key order, and may be empty.
	Changes []Change
	// PreviousCursor is the cursor that was loaded or last delivered; empty if there is none.
	PreviousCursor Cursor
	Cursor         Cursor
	// SnapshotBegin marks the first batch of a snapshot: every key that the consumer holds for Shard
	// is unconfirmed from now on. SnapshotEnd marks the last: the keys that the snapshot did not contain
	// no longer exist. A snapshot that resumes from its cursor has no second SnapshotBegin.
	SnapshotBegin, SnapshotEnd bool
	// ReconciliationBegin marks the first batch of a reconciliation. The changes up to the batch with Done are
	// relative to what ReadCopy yielded, not to PreviousCursor.
	ReconciliationBegin bool
	// Done marks the last batch of a diff: the consumer's copy of the shard now equals Root.
	Done bool
	// CaughtUp is true if Done is, and Root was the newest known root when the diff was requested.
	// Every shard gets such a batch after Follow starts, even if nothing has changed.
	CaughtUp bool
	// Depth is the minimum write-back depth of Changes or, if there are none, of the doorbells.
	Depth uint8
	// Position and Root name the target of the diff.
	Position Position
	Root     tree.Hash
	// Version orders the batches that have a key, also across a restore to another cluster. It is below 2^53. See FencedSink.
	Version uint64
}
