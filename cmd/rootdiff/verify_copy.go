package main

import (
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/tools/copycheck"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// comparisonConcurrency is the number of shards that verify compares with the cluster at once.
const comparisonConcurrency = 8

// shardVerdict is the result for one shard. Its JSON form describes a mismatch.
type shardVerdict struct {
	// Shard is nil if the whole copy was checked against one root.
	Shard    *uint32   `json:"shard,omitempty"`
	Expected tree.Hash `json:"expected_root"`
	// Actual is nil for a copy of some prefixes, which has no root.
	Actual *tree.Hash `json:"actual_root,omitempty"`
	// Keys holds the first of the DifferenceCount keys that differ. Both are empty unless the cluster was asked.
	DifferenceCount int            `json:"difference_count,omitempty"`
	Keys            []differingKey `json:"keys,omitempty"`

	recordCount int
	differences []copycheck.Difference
}

type differingKey struct {
	Kind      string `json:"kind"`
	Key       string `json:"key,omitempty"`
	KeyBase64 []byte `json:"key_base64,omitempty"`
}

func (v *shardVerdict) isMismatch() bool {
	return v.DifferenceCount > 0 || v.Actual != nil && *v.Actual != v.Expected
}

func loadCopy(ctx context.Context, paths []string, options *verifyFlags, expected expectedRoots) (*copycheck.Copy, error) {
	copied := copycheck.New(expected.shardCount, expected.shards)
	for _, path := range paths {
		file, err := openInput(path)
		if err != nil {
			return nil, err
		}
		err = copied.Load(ctx, file, options.Options)
		_ = file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	return copied, nil
}

// findDifferences asks the cluster about the shards whose roots differ or, with prefixes, about all.
func findDifferences(ctx context.Context, command *dataCommand, copied *copycheck.Copy, verdicts []shardVerdict, prefixes [][]byte, maxKeyCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparisonConcurrency)
	for index := range verdicts {
		verdict := &verdicts[index]
		if verdict.Actual != nil && !verdict.isMismatch() {
			continue
		}
		group.Go(func() error {
			differences, count, err := copied.FindDifferences(ctx, command.client, *verdict.Shard, verdict.Expected, prefixes, maxKeyCount)
			if err == nil {
				verdict.differences, verdict.DifferenceCount = differences, count
			}
			return err
		})
	}
	return group.Wait()
}

func verifyCopy(ctx context.Context, command *dataCommand, paths []string, options *verifyFlags, expected expectedRoots) error {
	isWholeCopy := options.root != "" && len(options.shardTexts) == 0
	prefixes, err := command.parseArguments(options.prefixes...)
	if err != nil {
		return err
	}
	if isWholeCopy && len(prefixes) > 0 {
		return newUsageError("--prefix compares the copy with the cluster, so --root needs --shard")
	}
	copied, err := loadCopy(ctx, paths, options, expected)
	if err != nil {
		return err
	}
	states, err := copied.ComputeStates(expected.shards, prefixes)
	if err != nil {
		return err
	}
	verdicts := make([]shardVerdict, len(states))
	for index, shard := range expected.shards {
		verdicts[index] = shardVerdict{Expected: expected.roots[shard], recordCount: states[index].RecordCount}
		if !isWholeCopy {
			verdicts[index].Shard = &shard
		}
		if len(prefixes) == 0 {
			verdicts[index].Actual = &states[index].Root
		}
	}
	// Saved roots need no cluster, so the default endpoint is not assumed to be theirs.
	hasCluster := options.root == "" && options.rootsPath == "" || command.Flags().Changed("endpoints")
	if len(prefixes) > 0 || hasCluster && !isWholeCopy && options.maxKeyCount > 0 {
		err := findDifferences(ctx, command, copied, verdicts, prefixes, int(options.maxKeyCount))
		if err != nil && len(prefixes) > 0 {
			return err
		} else if err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "rootdiff: the keys that differ are not known: %v\n", err)
		}
	}
	mismatchCount, err := command.printVerdicts(verdicts)
	switch {
	case mismatchCount == 0:
		return err
	case isWholeCopy:
		return errors.New("the copy does not match the root; if it holds several shards, select one with --shard")
	}
	return fmt.Errorf("the copy does not match the roots of %d of %d shards", mismatchCount, len(verdicts))
}

func (c *dataCommand) printVerdicts(verdicts []shardVerdict) (mismatchCount int, err error) {
	recordCount, mismatches := 0, []shardVerdict{}
	for _, verdict := range verdicts {
		recordCount += verdict.recordCount
		if !verdict.isMismatch() {
			continue
		}
		for _, difference := range verdict.differences {
			key := differingKey{Kind: difference.Kind, KeyBase64: difference.Key}
			if utf8.Valid(difference.Key) {
				key = differingKey{Kind: difference.Kind, Key: string(difference.Key)}
			}
			verdict.Keys = append(verdict.Keys, key)
		}
		mismatches = append(mismatches, verdict)
	}
	if c.isJSON() {
		return len(mismatches), writeJSON(c.stdout, map[string]any{"verified": len(mismatches) == 0, "record_count": recordCount, "shard_count": len(verdicts), "mismatches": mismatches})
	}
	if len(mismatches) == 0 {
		fmt.Fprintf(c.stdout, "verified: %d records match the roots of %d shards\n", recordCount, len(verdicts))
	}
	for index := range mismatches {
		c.printMismatch(&mismatches[index])
	}
	return len(mismatches), nil
}

func (c *dataCommand) printMismatch(verdict *shardVerdict) {
	if verdict.Shard != nil {
		fmt.Fprintf(c.stdout, "shard %d: ", *verdict.Shard)
	}
	if verdict.Actual != nil {
		fmt.Fprintf(c.stdout, "expected root %s, actual %s from %d records\n", verdict.Expected, verdict.Actual, verdict.recordCount)
	} else {
		fmt.Fprintf(c.stdout, "%d keys differ from root %s\n", verdict.DifferenceCount, verdict.Expected)
	}
	for _, difference := range verdict.differences {
		c.writeLine(c.appendText(fmt.Appendf(c.getBuffer(), "  %s\t", difference.Kind), difference.Key))
	}
	if remainingCount := verdict.DifferenceCount - len(verdict.differences); remainingCount > 0 {
		fmt.Fprintf(c.stdout, "  and %d more\n", remainingCount)
	}
}
