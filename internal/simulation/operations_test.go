//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/testing/undomodel"
)

const (
	bulkKeyCount, bulkShardCount = 48, 4
	// bulkCallTimeout outlasts every fault.
	bulkCallTimeout = 5 * time.Minute
)

// bulkCommand is an import, a prefix deletion or an undo.
type bulkCommand struct {
	options client.OperationOptions
	// start holds the roots before the first run.
	start []client.Cursor
	// values is set for an import, by key.
	values map[string]string
}

// applyTo returns the state after the command's step. start is the key's state before the run.
func (c *bulkCommand) applyTo(key string, state, start *undomodel.State) *undomodel.State {
	author := undomodel.Author{Operation: c.options.ID}
	switch {
	case c.options.Reverts != nil:
		return state.Revert(author, undomodel.MatchOperation(c.options.Reverts.Operation))
	case c.values == nil:
		return state.Delete(author, start)
	case c.values[key] == "":
		return state
	}
	return state.Write(author, c.values[key])
}

// run sends small steps to all shards, and returns the number of changed keys.
func (c *bulkCommand) run(store *client.Client) (int64, error) {
	ctx := context.Background()
	run, err := store.BeginOperation(ctx, c.options)
	if err != nil {
		return 0, err
	}
	var changedCount atomic.Int64
	var shards errgroup.Group
	for shard := range uint32(bulkShardCount) {
		var records []client.Record
		for index := range bulkKeyCount {
			if key := formatBulkKey(index); c.values[key] != "" && keyspace.LocateKey([]byte(key), bulkShardCount) == shard {
				records = append(records, client.Record{Key: []byte(key), Value: []byte(c.values[key])})
			}
		}
		shards.Go(func() (err error) {
			options := client.StepOptions{Shard: shard, MaxKeys: 3}
			for isDone := false; !isDone && err == nil; {
				var result client.StepResult
				switch {
				case c.options.Reverts != nil:
					result, err = run.RevertStep(ctx, options)
				case c.values == nil:
					result, err = run.DeletePrefixStep(ctx, options)
				default:
					result, err = run.WriteRecords(ctx, shard, records[:min(len(records), options.MaxKeys)], false)
				}
				changedCount.Add(result.ChangedCount)
				records, options.AfterKey = records[result.RecordCount:], result.LastKey
				isDone = len(records) == 0 && len(result.LastKey) == 0
			}
			return err
		})
	}
	err = shards.Wait()
	return changedCount.Load(), err
}

func formatBulkKey(index int) string { return fmt.Sprintf("bulk/%02d", index) }

// outsideWrite is an acknowledged write. An empty value is a delete.
type outsideWrite struct {
	value     string
	isChanged bool
}

// bulkWorkload runs one command at a time, beside outside writers.
type bulkWorkload struct {
	*testing.T
	cluster  *Cluster
	store    *client.Client
	commands []*bulkCommand
	// candidates holds, by key index, each state that explains all observations.
	candidates                           [bulkKeyCount][]*undomodel.State
	valueCount, killCount, revertedCount int
}

func (w *bulkWorkload) drawValue() string {
	w.valueCount++
	return fmt.Sprint(w.valueCount)
}

func (w *bulkWorkload) drawCommand() *bulkCommand {
	roots, err := w.store.ListShards(w.Context())
	require.NoError(w, err)
	command := &bulkCommand{options: client.OperationOptions{ID: client.NewOperationID()}}
	for _, root := range roots {
		command.start = append(command.start, root.Cursor)
	}
	var earlier *bulkCommand
	if len(w.commands) > 0 {
		earlier = w.commands[len(w.commands)-1-rand.IntN(1+rand.IntN(min(len(w.commands), 6)))]
	}
	switch choice := rand.IntN(100); {
	case choice < 25 || earlier == nil:
		command.values = map[string]string{}
		for range bulkKeyCount {
			command.values[formatBulkKey(rand.IntN(bulkKeyCount))] = w.drawValue()
		}
	case choice < 35:
		command.options.Start = command.start
	case choice < 50 && earlier.options.Start == nil:
		return earlier
	default:
		command.options.Reverts = &client.RevertTarget{Operation: earlier.options.ID, From: earlier.start}
	}
	w.commands = append(w.commands, command)
	return command
}

// writeValues makes outside writes to one key, in order.
func (w *bulkWorkload) writeValues(key []byte, values []string) (writes []outsideWrite) {
	for _, value := range values {
		time.Sleep(rand.N(rand.N(60*time.Millisecond) + 1))
		operation := client.Operation{Kind: client.OperationPut, Key: key, Value: []byte(value)}
		if value == "" {
			operation.Kind = client.OperationDelete
		}
		result, err := w.store.Batch(w.Context(), []client.Operation{operation})
		assert.NoError(w, err)
		writes = append(writes, outsideWrite{value, result.Changed})
	}
	return writes
}

// runCommand returns -1 if it has killed the command.
func (w *bulkWorkload) runCommand(command *bulkCommand) (changedCount int64) {
	var result atomic.Pointer[int64]
	sender := w.cluster.StartClientProcess(func(config client.Config) {
		config.Timeout = bulkCallTimeout
		store, err := client.New(config)
		require.NoError(w, err)
		count, err := command.run(store)
		assert.NoError(w, err)
		result.Store(&count)
	})
	defer sender.Kill()
	killAt := time.Now().Add([]time.Duration{rand.N(rand.N(80*time.Millisecond) + 1), time.Hour, time.Hour}[rand.IntN(3)])
	for ; result.Load() == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(killAt) {
			w.killCount++
			return -1
		}
	}
	return *result.Load()
}

// updateCandidates tries the command's step at each point among the key's writes. It reports whether the step must have changed
// the key, and whether it may have.
func (w *bulkWorkload) updateCandidates(index int, command *bulkCommand, isKilled bool, writes []outsideWrite, actual string) (mustChange, mayChange bool) {
	key, mustChange := formatBulkKey(index), true
	var candidates []*undomodel.State
	for _, start := range w.candidates[index] {
		for stepIndex := -1; stepIndex <= len(writes); stepIndex++ {
			state, isPossible, isChanged := start, stepIndex >= 0 || isKilled, false
			for writeIndex := 0; writeIndex <= len(writes); writeIndex++ {
				if previous := state; writeIndex == stepIndex {
					state = command.applyTo(key, state, start)
					isChanged = state.Value != previous.Value
				}
				if previous := state; writeIndex < len(writes) {
					state = state.Write(undomodel.Author{}, writes[writeIndex].value)
					isPossible = isPossible && writes[writeIndex].isChanged == (state != previous)
				}
			}
			if !isPossible || state.Value != actual {
				continue
			}
			mustChange, mayChange = mustChange && isChanged, mayChange || isChanged
			// No undo of an operation reaches past an outside write, so one such state stands for all.
			isOutside := func(state *undomodel.State) bool { return state.GetAuthor() == undomodel.Author{} }
			if !slices.Contains(candidates, state) && (!isOutside(state) || !slices.ContainsFunc(candidates, isOutside)) {
				candidates = append(candidates, state)
			}
		}
	}
	require.NotEmpty(w, candidates, "key %s: %q became %q by the writes %v and the command %+v (killed: %t)",
		key, w.candidates[index][0].Value, actual, writes, command, isKilled)
	w.candidates[index] = candidates
	return mustChange, mayChange
}

func (w *bulkWorkload) runRound() {
	command := w.drawCommand()
	var writers sync.WaitGroup
	var writes [bulkKeyCount][]outsideWrite
	for _, index := range rand.Perm(bulkKeyCount)[:rand.IntN(8)] {
		original := w.candidates[index][0].Value
		values := [][]string{{w.drawValue()}, {""}, {original}, {w.drawValue(), original}, {"", original}}[rand.IntN(5)]
		writers.Go(func() { writes[index] = w.writeValues([]byte(formatBulkKey(index)), values) })
	}
	changedCount := w.runCommand(command)
	writers.Wait()
	if changedCount < 0 {
		_, err := w.store.BeginOperation(w.Context(), client.OperationOptions{ID: client.NewOperationID()})
		require.NoError(w, err)
	}

	contents := map[string]string{}
	for record, err := range w.store.Scan(w.Context(), client.ScanOptions{}) {
		require.NoError(w, err)
		contents[string(record.Key)] = string(record.Value)
	}
	var minCount, maxCount int64
	for index := range bulkKeyCount {
		mustChange, mayChange := w.updateCandidates(index, command, changedCount < 0, writes[index], contents[formatBulkKey(index)])
		if mustChange {
			minCount++
		}
		if mayChange {
			maxCount++
		}
	}
	require.True(w, changedCount < 0 || minCount <= changedCount && changedCount <= maxCount,
		"expected %d to %d changed keys, actual %d", minCount, maxCount, changedCount)
	if command.options.Reverts != nil {
		w.revertedCount += int(minCount)
	}
}

// TestBulkWritesEqualModel runs imports, prefix deletions, undos and continuations during faults. Outside writers change the same keys,
// also back to their former values, and some commands are killed.
func TestBulkWritesEqualModel(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{ShardCount: bulkShardCount, Retention: time.Hour})
		config := cluster.GetClientConfig()
		config.Timeout = bulkCallTimeout
		store, err := client.New(config)
		require.NoError(t, err)
		w := &bulkWorkload{T: t, cluster: cluster, store: store}
		for index := range w.candidates {
			w.candidates[index] = []*undomodel.State{undomodel.NewState()}
		}
		var isStopped atomic.Bool
		var workload sync.WaitGroup
		workload.Go(func() {
			for ; !isStopped.Load(); time.Sleep(rand.N(200 * time.Millisecond)) {
				w.runRound()
			}
		})
		cluster.InjectFaults(time.Minute, "kill", "pause", "partition", "power_loss", "cluster_power_loss", "empty_disk", "old_disk",
			"damaged_segment", "client_partition", "delay", "packet_loss", "slow_sync", "drain_node", "replace_node")
		isStopped.Store(true)
		workload.Wait()
		t.Logf("%d commands, %d kills, %d reverted keys", len(w.commands), w.killCount, w.revertedCount)
		require.NotZero(t, w.killCount)
		require.NotZero(t, w.revertedCount)
	})
}
