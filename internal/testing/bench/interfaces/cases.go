package interfaces

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	smallValueBytes  = 16
	smallRecordCount = 10
)

// testCase is one operation on one input. callerIndex is below the case's caller count.
type testCase struct {
	operation, input string
	callerCounts     []int
	call             func(ctx context.Context, c caller, callerIndex int) error
}

// prepareValueCases writes one key per caller. Puts use other keys, and change their values with every call.
func prepareValueCases(ctx context.Context, store *client.Client, input string, valueBytes, callerCount int) ([]testCase, error) {
	expected := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	getKeys, putKeys, putValues := make([]string, callerCount), make([]string, callerCount), make([][]byte, callerCount)
	for index := range callerCount {
		getKeys[index], putKeys[index] = fmt.Sprintf("get/%d/%d", valueBytes, index), fmt.Sprintf("put/%d/%d", valueBytes, index)
		putValues[index] = bytes.Clone(expected)
		if err := store.PutAsync(ctx, []byte(getKeys[index]), expected, nil); err != nil {
			return nil, err
		}
	}
	var version atomic.Uint64
	return []testCase{
		{"put", input, []int{1, callerCount}, func(ctx context.Context, c caller, index int) error {
			binary.BigEndian.PutUint64(putValues[index], version.Add(1))
			return c.putValue(ctx, putKeys[index], putValues[index])
		}},
		{"get", input, []int{1, callerCount}, func(ctx context.Context, c caller, index int) error {
			actual, err := c.getValue(ctx, getKeys[index])
			if err == nil && !bytes.Equal(actual, expected) {
				return fmt.Errorf("key %s: the %d bytes read differ from the %d written", getKeys[index], len(actual), len(expected))
			}
			return err
		}},
	}, nil
}

// prepareRangeCases writes recordCount records across all shards for the scan, and as many to one shard
// for the diff and the snapshot.
func prepareRangeCases(ctx context.Context, store *client.Client, name string, recordCount int, callerCounts []int) ([]testCase, error) {
	scanPrefix, snapshot := name+"/", diffSelection{prefix: "{" + name + "}/"}
	var err error
	snapshot.shard, err = store.Locate(ctx, []byte(snapshot.prefix))
	if err != nil {
		return nil, err
	}
	roots, err := store.ListShards(ctx, snapshot.shard)
	if err != nil {
		return nil, err
	}
	diff := diffSelection{snapshot.shard, snapshot.prefix, roots[0].Cursor}
	random := rand.New(rand.NewPCG(1, uint64(recordCount)))
	for index := range recordCount {
		for _, prefix := range []string{scanPrefix, snapshot.prefix} {
			if err := store.PutAsync(ctx, fmt.Appendf(nil, "%s%09d", prefix, index), fmt.Appendf(nil, "%016x", random.Uint64()), nil); err != nil {
				return nil, err
			}
		}
	}
	checkCount := func(actual int, err error) error {
		if err == nil && actual != recordCount {
			return fmt.Errorf("expected %d records, actual %d", recordCount, actual)
		}
		return err
	}
	input := fmt.Sprintf("%d records", recordCount)
	return []testCase{
		{"scan", input, callerCounts, func(ctx context.Context, c caller, _ int) error { return checkCount(c.scanRecords(ctx, scanPrefix)) }},
		{"diff", input, callerCounts, func(ctx context.Context, c caller, _ int) error { return checkCount(c.readDiff(ctx, diff)) }},
		{"snapshot", input, callerCounts, func(ctx context.Context, c caller, _ int) error { return checkCount(c.readDiff(ctx, snapshot)) }},
	}, nil
}

// prepareCases writes the records that the cases read.
func prepareCases(ctx context.Context, store *client.Client, options Options) ([]testCase, error) {
	var cases []testCase
	for _, prepare := range []func() ([]testCase, error){
		func() ([]testCase, error) {
			return prepareValueCases(ctx, store, "16 B", smallValueBytes, options.CallerCount)
		},
		func() ([]testCase, error) {
			return prepareRangeCases(ctx, store, "small", smallRecordCount, []int{1, options.CallerCount})
		},
		func() ([]testCase, error) {
			return prepareRangeCases(ctx, store, "large", options.RecordCount, []int{1})
		},
		// These come last because their log and segment writes would disturb later cases.
		func() ([]testCase, error) {
			return prepareValueCases(ctx, store, "1 MiB", wire.MaxValueBytes, options.CallerCount)
		},
	} {
		prepared, err := prepare()
		if err != nil {
			return nil, err
		}
		cases = append(cases, prepared...)
	}
	return cases, store.Flush(ctx)
}
