package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// OperationID identifies a bulk write: an import, a prefix deletion or an undo. Its text is hexadecimal, also in JSON.
// Whoever knows it, and has the rights to the keys, can continue or revert that write.
type OperationID = wire.OperationID

// NewOperationID returns a random ID.
func NewOperationID() (id OperationID) {
	rand.Read(id[:])
	return id
}

// RevertTarget is what an undo reverts: an operation, or else every change between two roots of each shard.
// The lists have at most one cursor per shard, in any order, and no bare roots. A shard that From lacks is left alone.
type RevertTarget struct {
	Operation OperationID
	// From holds roots from before the target's first change. They must be within the retention period.
	From []Cursor
	// To has the same shards as From. With Operation it is optional, and excludes the steps after its roots.
	To []Cursor
}

// OperationOptions describes an operation. All its runs must have the same ID and Reverts.
type OperationOptions struct {
	ID OperationID
	// Start holds roots from before the first run. DeletePrefixStep needs them. If they are set, they must be within the retention period.
	Start []Cursor
	// Reverts makes the operation an undo, whose only steps are RevertStep.
	Reverts *RevertTarget
	// Shards, unless empty, limits BeginOperation to the shards that the run will write. GetOperationStatus needs a run on every shard.
	Shards []uint32
}

// StepOptions selects the keys of one step.
type StepOptions struct {
	Shard uint32
	// Prefixes limits the step to keys with one of them. Empty means all keys.
	Prefixes [][]byte
	// AfterKey is the LastKey of the previous step.
	AfterKey []byte
	// MaxKeys bounds the keys that the step changes. A step never has more than 4,096 keys, which 0 means, or about 1 MiB.
	MaxKeys int
}

// StepResult describes acknowledged steps.
type StepResult struct {
	// RecordCount is the number of leading records that WriteRecords has processed.
	RecordCount int64
	// ChangedCount counts the writes that changed a key.
	ChangedCount int64
	// ReplacedCount counts the records that overwrote a different value, which may be that of an earlier record.
	ReplacedCount int64
	// SkippedCount counts the records that ifAbsent left out, and the keys that a deletion or an undo left because another writer
	// had changed them. An undo of an operation counts such a key if it has that operation's value again, or changes during the step.
	SkippedCount int64
	// LastKey is the AfterKey of the shard's next step, and empty after its last. A step may select no key without being the last.
	LastKey []byte
	// Keys holds the keys that a preview would change, in key order.
	Keys [][]byte
}

// OperationStatus sums the records of an operation over all shards.
type OperationStatus struct {
	// ChangedCount counts the changes of all its runs.
	ChangedCount int64
	// RevertedCount counts the keys that undos of it have restored. It never falls.
	RevertedCount int64
}

// OperationRun sends the steps of one run of an operation. It is safe for concurrent use; the calls for one shard run one at a time.
//
// Each step applies at most once. It is retried, across failovers and the starts of other operations, until ctx ends or,
// if ctx has no deadline, for Config.Timeout, and a retry returns the first result. ErrOutcomeUnknown means that the step may
// have applied, or may apply until the shard's next step or BeginOperation. After any other error it has not and never will.
// ErrConditionFailed means that a later BeginOperation has ended the run.
type OperationRun struct {
	operation *operation
	runID     uint64
	shards    []runShard
}

// runShard is the state of a run on one shard.
type runShard struct {
	mutex                sync.Mutex
	sequence, fenceIndex uint64
}

// BeginOperation starts a run on every shard, or on options.Shards. If options.ID has had a run, this one continues it, and one undo reverts them all.
//
// Once it returns, no delayed step of any process that has died can apply there. It ends the other runs of options.ID, those of
// the operation that it reverts, and those of the undos of options.ID. It needs the write right, and for an undo the read right too.
//
// It changes no key, so it never fails with ErrOutcomeUnknown. If a root of options has expired, or is another cluster's, it fails with
// ErrResnapshotRequired before it has any effect.
func (c *Client) BeginOperation(ctx context.Context, options OperationOptions) (*OperationRun, error) {
	if options.ID == (OperationID{}) {
		return nil, apierror.New(apierror.InvalidArgument, "OperationOptions.ID is zero: expected a result of NewOperationID")
	}
	operation, err := c.newOperation(ctx, options)
	if err != nil {
		return nil, err
	}
	random := NewOperationID()
	run := &OperationRun{operation: operation, runID: binary.LittleEndian.Uint64(random[:]) | 1, shards: make([]runShard, operation.cluster.shardCount)}
	shards, err := wire.SelectShards(options.Shards, operation.cluster.shardCount)
	if err != nil {
		return nil, err
	}
	// callShards leaves each shard's fence index in run.
	callShards := func(method batchedMethod, runID uint64) error {
		requests := make([]*rootdiffv1.OperationRequest, len(shards))
		for index, shard := range shards {
			requests[index] = operation.newRequest(shard)
			requests[index].RunId, requests[index].FenceIndex = runID, run.shards[shard].fenceIndex
		}
		responses, err := operation.cluster.callShards(ctx, method, requests, false)
		for shard, response := range responses {
			run.shards[shard].fenceIndex = response.GetFenceIndex()
		}
		return err
	}
	if len(options.Start) > 0 || options.Reverts != nil {
		if err := callShards(getOperationMethod, 0); err != nil {
			return nil, err
		}
	}
	if err := callShards(beginOperationMethod, run.runID); err != nil {
		return nil, err
	}
	return run, nil
}

// GetOperationStatus needs the read or the write right. It fails with ErrResnapshotRequired if a shard has no record of id.
// A record lasts for the retention period after the operation's last use of that shard; a later run starts a new one.
func (c *Client) GetOperationStatus(ctx context.Context, id OperationID) (OperationStatus, error) {
	operation, err := c.newOperation(ctx, OperationOptions{ID: id})
	if err != nil {
		return OperationStatus{}, err
	}
	responses, err := operation.cluster.callShards(ctx, getOperationMethod, operation.newRequests(), false)
	if err != nil {
		return OperationStatus{}, err
	}
	var status OperationStatus
	for shard, response := range responses {
		if !response.IsRecorded {
			return OperationStatus{}, apierror.New(apierror.Resnapshot, "shard %d: operation %s is unknown or has expired", shard, id)
		}
		status.ChangedCount += int64(response.ChangedCount)
		status.RevertedCount += int64(response.RevertedCount)
	}
	return status, nil
}

// WriteRecords stores records, which must all belong to shard, in order and in as few steps as possible. Keys may repeat.
// ifAbsent skips a record whose key exists. A record that equals its key's value is no change, so an undo leaves that key alone.
// It needs only the write right. With an error, the result describes the steps before the failed one.
func (r *OperationRun) WriteRecords(ctx context.Context, shard uint32, records []Record, ifAbsent bool) (StepResult, error) {
	kind := ChangeUpdate
	if ifAbsent {
		kind = ChangeAdd
	}
	changes := make([]Change, len(records))
	for index, record := range records {
		changes[index] = Change{Kind: kind, Key: record.Key, Value: record.Value}
	}
	return r.WriteChanges(ctx, shard, changes)
}

// WriteChanges is WriteRecords with a kind for each record: ChangeAdd skips a key that exists, ChangeUpdate stores the value
// whether or not it does, and ChangeDelete, which has no value, deletes it. Only Kind, Key and Value are used.
func (r *OperationRun) WriteChanges(ctx context.Context, shard uint32, records []Change) (total StepResult, _ error) {
	for index := range records {
		record := &records[index]
		if err := wire.ValidateRecord(record.Key, record.Value); err != nil {
			return total, err
		}
		if record.Kind < ChangeAdd || record.Kind > ChangeDelete || record.Kind == ChangeDelete && len(record.Value) > 0 {
			return total, apierror.New(apierror.InvalidArgument, "change %d has kind %d and a value of %d bytes, expected an add, an update or a delete without one",
				index, record.Kind, len(record.Value))
		}
	}
	for len(records) > 0 {
		var packed []byte
		count := 0
		for byteCount := 0; count < min(len(records), wire.MaxStepKeys); count++ {
			record := &records[count]
			byteCount += len(record.Key) + len(record.Value)
			if count > 0 && byteCount > wire.MaxStepBytes {
				break
			}
			packed = wire.AppendChange(packed, Change{Kind: record.Kind, Key: record.Key, Value: record.Value})
		}
		result, err := r.sendStep(ctx, rootdiffv1.OperationsClient.WriteStep, StepOptions{Shard: shard}, packed)
		if err != nil {
			return total, err
		}
		total.RecordCount += int64(count)
		total.ChangedCount += result.ChangedCount
		total.ReplacedCount += result.ReplacedCount
		total.SkippedCount += result.SkippedCount
		records = records[count:]
	}
	return total, nil
}

// DeletePrefixStep deletes the next keys that the shard's root in OperationOptions.Start has, and that nobody has changed since,
// other than by changes that an undo has reverted. It needs the read and write rights on options.Prefixes.
func (r *OperationRun) DeletePrefixStep(ctx context.Context, options StepOptions) (StepResult, error) {
	return r.sendStep(ctx, rootdiffv1.OperationsClient.DeletePrefixStep, options, nil)
}

// RevertStep restores the next keys that OperationOptions.Reverts changed last, other than changes that an undo has reverted.
// It needs the read and write rights on options.Prefixes. A key that already has the restored value is not counted, but stops
// belonging to the target, so an undo should run its steps even if a preview found no key.
func (r *OperationRun) RevertStep(ctx context.Context, options StepOptions) (StepResult, error) {
	return r.sendStep(ctx, rootdiffv1.OperationsClient.RevertStep, options, nil)
}

func (r *OperationRun) sendStep(ctx context.Context, method operationMethod, options StepOptions, records []byte) (StepResult, error) {
	request, err := r.operation.newStepRequest(options)
	if err != nil {
		return StepResult{}, err
	}
	shard := &r.shards[options.Shard]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.sequence++
	request.RunId, request.Sequence, request.FenceIndex, request.Records = r.runID, shard.sequence, shard.fenceIndex, records
	response, err := r.operation.cluster.callOperations(ctx, method, request, true)
	shard.fenceIndex = request.FenceIndex
	return newStepResult(response), err
}

// OperationPreview lists the keys that the steps of an operation would change now. It changes nothing, and needs only the read right.
// It is safe for concurrent use.
type OperationPreview struct{ operation *operation }

// PreviewOperation needs no BeginOperation, and options.ID may be zero.
func (c *Client) PreviewOperation(ctx context.Context, options OperationOptions) (*OperationPreview, error) {
	operation, err := c.newOperation(ctx, options)
	if err != nil {
		return nil, err
	}
	return &OperationPreview{operation}, nil
}

// DeletePrefixStep returns the result of OperationRun.DeletePrefixStep, with Keys.
func (p *OperationPreview) DeletePrefixStep(ctx context.Context, options StepOptions) (StepResult, error) {
	return p.sendStep(ctx, rootdiffv1.OperationsClient.DeletePrefixStep, options)
}

// RevertStep returns the result of OperationRun.RevertStep, with Keys.
func (p *OperationPreview) RevertStep(ctx context.Context, options StepOptions) (StepResult, error) {
	return p.sendStep(ctx, rootdiffv1.OperationsClient.RevertStep, options)
}

func (p *OperationPreview) sendStep(ctx context.Context, method operationMethod, options StepOptions) (StepResult, error) {
	request, err := p.operation.newStepRequest(options)
	if err != nil {
		return StepResult{}, err
	}
	request.DryRun = true
	response, err := p.operation.cluster.callOperations(ctx, method, request, false)
	return newStepResult(response), err
}

// newStepResult returns the zero value for nil.
func newStepResult(response *rootdiffv1.OperationResponse) StepResult {
	return StepResult{ChangedCount: int64(response.GetChangedCount()), ReplacedCount: int64(response.GetReplacedCount()),
		SkippedCount: int64(response.GetSkippedCount()), LastKey: response.GetLastKey(), Keys: response.GetKeys()}
}
