package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/copycheck"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func init() { addCommand(newVerifyCommand) }

type verifyFlags struct {
	recordfile.Options
	root, rootsPath      string
	shardTexts, prefixes []string
	maxKeyCount          uint32
	shardCount           uint32
	isProof              bool
}

// expectedRoots holds trusted roots. A --root without --shard is shard 0 of 1, which covers every key.
type expectedRoots struct {
	shardCount uint32
	shards     []uint32
	roots      map[uint32]tree.Hash
	// isShardCountAssumed is true if shardCount is only the length of a list that may be incomplete.
	isShardCountAssumed bool
}

func newVerifyCommand(global *globalFlags) *cobra.Command {
	var options verifyFlags
	command := &cobra.Command{
		Use: "verify [FILE...]", Short: "Check a copy or a saved proof against roots",
		Long: "Check a copy against --root, --roots, or else the cluster's current roots. It exits with 1 on a mismatch,\n" +
			"and names the keys that differ if it has a cluster: without --root and --roots, or with --endpoints.\n\n" +
			"A copy is an export in any order, or the JSON output of diff or follow; for a filtered one, pass --prefix. Several\n" +
			"files apply in order. With --root and no --shard, all records are taken as one shard, and no cluster is needed.\n" +
			"With --proof, FILE is the output of \"get --proof\". Roots that FILE itself names are never trusted.",
		Example: "  rootdiff verify all.jsonl\n  rootdiff verify all.jsonl --roots roots.json\n" +
			"  rootdiff verify snapshot.jsonl changes.jsonl --root \"$ROOT\"\n  rootdiff verify --proof proof.json --root \"$ROOT\"",
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, paths []string) error {
			if len(paths) == 0 {
				paths = []string{"-"}
			}
			if options.isProof && len(paths) > 1 {
				return newUsageError("--proof takes one FILE, actual %d", len(paths))
			}
			expected, err := loadExpectedRoots(ctx, command, &options)
			if err != nil {
				return err
			} else if options.isProof {
				return verifyProof(command, paths[0], expected)
			}
			return verifyCopy(ctx, command, paths, &options, expected)
		}),
	}
	addInputFlags(command, &options.Options)
	flags := command.Flags()
	flags.StringVar(&options.root, "root", "", "the expected root of one shard, or a cursor that names it")
	flags.StringVar(&options.rootsPath, "roots", "", "file with the expected roots: export's JSON summary, a backup's manifest, or the response of /v1/shards")
	flags.StringSliceVar(&options.shardTexts, "shard", nil, "check only the records of these shards")
	flags.Uint32Var(&options.shardCount, "shard-count", 0, "the cluster's shard count, for --root with --shard (default: ask the cluster), or for a --roots file without one")
	flags.StringArrayVar(&options.prefixes, "prefix", nil, "check only the keys with this prefix, against the cluster; may be repeated")
	flags.Uint32Var(&options.maxKeyCount, "max-keys", 100, "how many differing keys to name per shard; 0 compares only roots, unless --prefix is set")
	addHexFlag(command)
	flags.BoolVar(&options.isProof, "proof", false, `FILE is the output of "get --proof"`)
	return command
}

func parseRoot(text string) (tree.Hash, error) {
	if root, err := tree.ParseHash(text); err == nil {
		return root, nil
	}
	info, err := client.ParseCursor(client.Cursor(text))
	if err != nil {
		return tree.Hash{}, newUsageError("--root is %.70q, expected 64 hexadecimal digits or an intact cursor", text)
	} else if len(info.LastKey) > 0 || len(info.Prefixes) > 0 {
		return tree.Hash{}, newUsageError("--root is a cursor of an unfinished or filtered diff; a root covers a whole shard")
	}
	return info.Root, nil
}

func loadExpectedRoots(ctx context.Context, command *dataCommand, options *verifyFlags) (expected expectedRoots, err error) {
	expected.roots = map[uint32]tree.Hash{}
	expected.shards, err = parseShards(options.shardTexts...)
	if err != nil {
		return expected, err
	}
	expected.shards = slices.Compact(slices.Sorted(slices.Values(expected.shards)))
	// An empty --root, as from an unset shell variable, must not select the cluster's roots.
	switch hasRoot := command.Flags().Changed("root"); {
	case hasRoot && (options.rootsPath != "" || len(expected.shards) > 1):
		return expected, newUsageError("--root names one shard's root; it excludes --roots and more than one --shard")
	case hasRoot:
		expected.shardCount = options.shardCount
		if len(expected.shards) == 0 {
			expected.shardCount, expected.shards = 1, []uint32{0}
		}
		expected.roots[expected.shards[0]], err = parseRoot(options.root)
		if err == nil && expected.shardCount == 0 {
			expected.shardCount, err = command.client.GetShardCount(ctx)
		}
	case command.Flags().Changed("roots"):
		err = expected.readFile(options.rootsPath, options.shardCount)
	default:
		err = expected.readCluster(ctx, command.client)
	}
	if err != nil {
		return expected, err
	}
	if len(expected.shards) == 0 {
		for shard := range expected.shardCount {
			expected.shards = append(expected.shards, shard)
		}
	}
	return expected, wire.ValidateShard(slices.Max(expected.shards), expected.shardCount)
}

func (e *expectedRoots) readCluster(ctx context.Context, store *client.Client) (err error) {
	e.shardCount, err = store.GetShardCount(ctx)
	if err != nil {
		return err
	}
	roots, err := store.ListShards(ctx, e.shards...)
	for _, root := range roots {
		e.roots[root.Shard] = root.Root
	}
	return err
}

// readFile reads the roots of every shard. flagShardCount, unless 0, applies to a file that has no shard count.
func (e *expectedRoots) readFile(path string, flagShardCount uint32) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var decoded struct {
		ShardCount uint32 `json:"shard_count"`
		Shards     []transfer.ExportedShard
	}
	if err := json.NewDecoder(recordfile.DecodeText(file)).Decode(&decoded); err != nil {
		return newUsageError("--roots: %s: %v", path, err)
	}
	for index, shard := range decoded.Shards {
		if int(shard.Shard) != index {
			return newUsageError("--roots: %s: entry %d is shard %d, expected every shard in order", path, index, shard.Shard)
		}
		e.roots[shard.Shard] = shard.Root
	}
	e.shardCount = uint32(len(decoded.Shards))
	if e.shardCount == 0 {
		return newUsageError(`--roots: %s has no list "shards"`, path)
	}
	declaredCount := cmp.Or(decoded.ShardCount, flagShardCount)
	e.isShardCountAssumed = declaredCount == 0
	if !e.isShardCountAssumed && declaredCount != e.shardCount {
		return newUsageError("--roots: %s lists %d shards, expected all %d; select shards with --shard", path, e.shardCount, declaredCount)
	}
	return nil
}

func verifyProof(command *dataCommand, path string, expected expectedRoots) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	saved, err := copycheck.ReadProof(file)
	if err != nil {
		return err
	}
	// Any key is absent from the other shards, so only the root of its own shard proves absence.
	shard := keyspace.LocateKey(saved.Key, expected.shardCount)
	if slices.Contains(expected.shards, shard) {
		err = saved.Check(expected.roots[shard])
	} else {
		err = fmt.Errorf("%w: key %q is in shard %d, expected one of %v", tree.ErrInvalidProof, saved.Key, shard, expected.shards)
	}
	if err == nil && !saved.Found && command.Flags().Changed("root") && !command.Flags().Changed("shard") {
		return newUsageError("the key is absent under --root, but that may be the root of another shard; pass --shard with the shard of --root")
	}
	if err == nil && !saved.Found && expected.isShardCountAssumed {
		return newUsageError(`--roots has no "shard_count", so the key's shard is unknown and its absence is not proven; pass --shard-count`)
	}
	switch {
	case command.isJSON():
		return errors.Join(err, writeJSON(command.stdout, map[string]any{"verified": err == nil, "found": err == nil && saved.Found, "root": saved.Root}))
	case err == nil && saved.Found:
		fmt.Fprintf(command.stdout, "verified: key %q has the saved value under root %s\n", saved.Key, saved.Root)
	case err == nil:
		fmt.Fprintf(command.stdout, "verified: key %q is absent under root %s\n", saved.Key, saved.Root)
	}
	return err
}
