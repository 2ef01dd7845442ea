//go:build cluster

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func listCursors(c *Cluster) (cursors []client.Cursor) {
	for _, root := range c.ListRoots() {
		cursors = append(cursors, root.Cursor)
	}
	return cursors
}

func beginOperation(c *Cluster, store *client.Client, options client.OperationOptions) *client.OperationRun {
	run, err := store.BeginOperation(c.newContext(), options)
	require.NoError(c.t, err)
	return run
}

func newRecords(prefix string, count int, value string) (records []client.Record) {
	for index := range count {
		records = append(records, client.Record{Key: fmt.Appendf(nil, "%s%06d", prefix, index), Value: []byte(value)})
	}
	return records
}

// runSteps sums the counts of the steps on shard 0.
func runSteps(c *Cluster, step func(context.Context, client.StepOptions) (client.StepResult, error), options client.StepOptions) (total client.StepResult) {
	for {
		result, err := step(c.newContext(), options)
		require.NoError(c.t, err)
		total.ChangedCount, total.SkippedCount = total.ChangedCount+result.ChangedCount, total.SkippedCount+result.SkippedCount
		if options.AfterKey = result.LastKey; len(result.LastKey) == 0 {
			return total
		}
	}
}

// newInterceptingClient passes the calls of the Operations service to intercept.
func newInterceptingClient(c *Cluster, intercept func(method string, request *rootdiffv1.OperationRequest, invoke func() error) error) *client.Client {
	return c.NewClient(grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
		invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
		invoke := func() error { return invoker(ctx, method, request, reply, connection, options...) }
		if message, isOperation := request.(*rootdiffv1.OperationRequest); isOperation {
			return intercept(method, message, invoke)
		}
		return invoke()
	}))
}

func TestStepWithALostAnswerAppliesOnceAcrossAFailover(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	ctx, start := c.newContext(), listCursors(c)
	leader, _ := c.FindRoles(0)
	var hasLostAnswer atomic.Bool
	store := newInterceptingClient(c, func(_ string, request *rootdiffv1.OperationRequest, invoke func() error) error {
		err := invoke()
		if _, missingErr := c.Client.Get(ctx, []byte("k/000000")); request.Sequence == 0 || missingErr != nil || hasLostAnswer.Swap(true) {
			return err
		}
		_, err = c.Client.Put(ctx, []byte("k/000000"), []byte("outside"))
		require.NoError(t, err)
		c.Kill(leader)
		return status.Error(codes.Unavailable, "the answer was lost")
	})
	id := client.NewOperationID()
	result, err := beginOperation(c, store, client.OperationOptions{ID: id}).WriteRecords(ctx, 0, newRecords("k/", 5000, "imported"), false)
	require.NoError(t, err)
	require.True(t, hasLostAnswer.Load())
	require.Equal(t, client.StepResult{RecordCount: 5000, ChangedCount: 5000}, result)

	undo := beginOperation(c, store, client.OperationOptions{ID: client.NewOperationID(), Reverts: &client.RevertTarget{Operation: id, From: start}})
	require.Equal(t, client.StepResult{ChangedCount: 4999}, runSteps(c, undo.RevertStep, client.StepOptions{}))
	record, err := c.Client.Get(ctx, []byte("k/000000"))
	require.NoError(t, err)
	require.Equal(t, "outside", string(record.Value))
	operationStatus, err := c.Client.GetOperationStatus(ctx, id)
	require.NoError(t, err)
	require.Equal(t, client.OperationStatus{ChangedCount: 5000, RevertedCount: 4999}, operationStatus)
}

func TestLaterOperationExcludesDelayedStepsButNoLiveSender(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	ctx, start := c.newContext(), listCursors(c)
	dyingContext, kill := context.WithCancel(ctx)
	defer kill()
	var delayed *rootdiffv1.OperationRequest
	store := newInterceptingClient(c, func(_ string, request *rootdiffv1.OperationRequest, invoke func() error) error {
		if !strings.Contains(string(request.Records), "delayed") {
			return invoke()
		}
		delayed = proto.CloneOf(request)
		kill()
		return status.Error(codes.Canceled, "the sender has died")
	})
	liveID := client.NewOperationID()
	live := beginOperation(c, c.Client, client.OperationOptions{ID: liveID})
	_, err := beginOperation(c, store, client.OperationOptions{ID: client.NewOperationID()}).WriteRecords(dyingContext, 0, newRecords("k/", 1, "delayed"), false)
	require.ErrorIs(t, err, context.Canceled)

	beginOperation(c, c.Client, client.OperationOptions{ID: client.NewOperationID()})
	leader, _ := c.FindRoles(0)
	response, err := rootdiffv1.NewOperationsClient(c.GetConnection(leader)).WriteStep(ctx, delayed)
	require.NoError(t, err)
	require.True(t, response.IsFenced, "%v", response)
	result, err := live.WriteRecords(ctx, 0, newRecords("k/", 1, "live"), true)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.ChangedCount)

	beginOperation(c, c.Client, client.OperationOptions{ID: client.NewOperationID(), Reverts: &client.RevertTarget{Operation: liveID, From: start}})
	_, err = live.WriteRecords(ctx, 0, newRecords("k/", 1, "reverted"), false)
	require.ErrorIs(t, err, client.ErrConditionFailed)
}

// Each hot key changes in every round trip, and short operations advance the fence all the time.
func TestOperationsFinishOnAShardWithHotKeys(t *testing.T) {
	const keyCount, hotKeyCount = 20_000, 4
	c := startParallel(t, localcluster.Config{ShardCount: 1})
	ctx, records := c.newContext(), newRecords("k/", keyCount, "imported")
	_, err := beginOperation(c, c.Client, client.OperationOptions{ID: client.NewOperationID()}).WriteRecords(ctx, 0, records, false)
	require.NoError(t, err)
	start, deletionID := listCursors(c), client.NewOperationID()

	var writers, started sync.WaitGroup
	var isStopped atomic.Bool
	defer writers.Wait()
	defer isStopped.Store(true)
	lastValues := make([]string, hotKeyCount)
	started.Add(hotKeyCount)
	for index := range hotKeyCount {
		writers.Go(func() {
			markStarted := sync.OnceFunc(started.Done)
			defer markStarted()
			for count := 0; !isStopped.Load(); count++ {
				lastValues[index] = fmt.Sprint(count)
				if _, err := c.Client.Put(ctx, records[index*keyCount/hotKeyCount].Key, []byte(lastValues[index])); err != nil {
					t.Error(err)
					return
				}
				markStarted()
			}
		})
	}
	started.Wait()
	writers.Go(func() {
		for !isStopped.Load() {
			if _, err := c.Client.BeginOperation(ctx, client.OperationOptions{ID: client.NewOperationID()}); err != nil {
				t.Error(err)
				return
			}
			if _, err := c.Client.ListShards(ctx); err != nil {
				t.Error(err)
				return
			}
		}
	})
	options := client.StepOptions{Prefixes: [][]byte{[]byte("k/")}, MaxKeys: 1000}
	deletion := beginOperation(c, c.Client, client.OperationOptions{ID: deletionID, Start: start})
	require.Equal(t, client.StepResult{ChangedCount: keyCount - hotKeyCount, SkippedCount: hotKeyCount}, runSteps(c, deletion.DeletePrefixStep, options))
	undo := beginOperation(c, c.Client, client.OperationOptions{ID: client.NewOperationID(), Reverts: &client.RevertTarget{Operation: deletionID, From: start}})
	require.Equal(t, client.StepResult{ChangedCount: keyCount - hotKeyCount}, runSteps(c, undo.RevertStep, options))
	isStopped.Store(true)
	writers.Wait()

	actual := map[string]string{}
	require.NoError(t, c.Client.Diff(ctx, client.DiffOptions{From: start[0]}, func(page client.Page) error {
		for _, change := range page.Changes {
			actual[string(change.Key)] = string(change.Value)
		}
		return nil
	}))
	expected := map[string]string{}
	for index, value := range lastValues {
		expected[string(records[index*keyCount/hotKeyCount].Key)] = value
	}
	require.Equal(t, expected, actual)
}

func TestInvalidOperationRequestsChangeNothing(t *testing.T) {
	c := startParallel(t, localcluster.Config{ShardCount: 2})
	ctx, earlier := c.newContext(), listCursors(c)
	keys := [2][]byte{}
	for _, record := range newRecords("k/", 20, "") {
		keys[keyspace.LocateKey(record.Key, 2)] = record.Key
	}
	id := client.NewOperationID()
	run := beginOperation(c, c.Client, client.OperationOptions{ID: id})
	_, err := run.WriteRecords(ctx, 0, []client.Record{{Key: keys[0]}}, false)
	require.NoError(t, err)
	later := listCursors(c)
	undo := beginOperation(c, c.Client, client.OperationOptions{ID: client.NewOperationID(), Reverts: &client.RevertTarget{From: earlier, To: later}})

	write := func(run *client.OperationRun, shard uint32, record client.Record) error {
		_, err := run.WriteRecords(ctx, shard, []client.Record{{Key: keys[0], Value: []byte("valid")}, record}, false)
		return err
	}
	begin := func(id client.OperationID, target *client.RevertTarget) error {
		_, err := c.Client.BeginOperation(ctx, client.OperationOptions{ID: id, Reverts: target})
		return err
	}
	getError := func(_ client.StepResult, err error) error { return err }
	otherID := client.NewOperationID()
	for name, err := range map[string]error{
		"an empty key":                 write(run, 0, client.Record{}),
		"a key of another shard":       write(run, 0, client.Record{Key: keys[1]}),
		"a shard that does not exist":  write(run, 2, client.Record{Key: keys[0]}),
		"records in an undo":           write(undo, 0, client.Record{Key: keys[0]}),
		"a deletion without a start":   getError(run.DeletePrefixStep(ctx, client.StepOptions{})),
		"a revert without a target":    getError(run.RevertStep(ctx, client.StepOptions{})),
		"no ID":                        begin(client.OperationID{}, nil),
		"an undo of itself":            begin(otherID, &client.RevertTarget{Operation: otherID, From: earlier}),
		"reversed roots":               begin(otherID, &client.RevertTarget{From: later, To: earlier}),
		"other shards in To":           begin(otherID, &client.RevertTarget{From: earlier, To: later[:1]}),
		"a continuation with a target": begin(id, &client.RevertTarget{From: earlier, To: later}),
	} {
		assert.ErrorIs(t, err, client.ErrInvalidArgument, name)
	}
	require.ErrorIs(t, getError(run.WriteRecords(ctx, 0, []client.Record{{Key: keys[0], Value: make([]byte, wire.MaxValueBytes+1)}}, false)), client.ErrTooLarge)
	require.ErrorIs(t, getError(run.WriteRecords(ctx, 0, []client.Record{{Key: keys[0], Value: make([]byte, 64<<20)}}, false)), client.ErrTooLarge)
	require.Equal(t, later, listCursors(c))
}
