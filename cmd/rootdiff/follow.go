package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/linefile"
)

// followConcurrency is the number of batches that are encoded at once, each of another shard.
const followConcurrency = 8

func init() { addCommand(newFollowCommand) }

// followRun is one run of the command follow.
type followRun struct {
	*dataCommand
	options                 client.FollowOptions
	filter                  filterFlags
	shardTexts, cursorTexts []string
	partition               string
	// file is nil unless standard output is a regular file.
	file *linefile.File

	// outputMutex also guards cursors, which has the last printed cursor of each shard.
	outputMutex sync.Mutex
	cursors     map[uint32]client.Cursor
}

func newFollowCommand(global *globalFlags) *cobra.Command {
	run := &followRun{options: client.FollowOptions{ReuseBytes: true, Concurrency: followConcurrency}, cursors: map[uint32]client.Cursor{}}
	command := &cobra.Command{
		Use: "follow", Short: "Print a snapshot and then changes and cursors, as JSON Lines",
		Long: "Print a snapshot and then changes, as JSON Lines. A line with a \"cursor\" ends each batch of a shard.\n" +
			"To resume, pass the last cursor of each shard. An output file has one writer at a time.\n\n" +
			"With --group, the processes that have the same name and prefixes share the shards, and the cluster stores the cursors\n" +
			"of what is synced to each one's output file. After a crash, the last few seconds are printed again, and the highest\n" +
			"\"version\" of a key wins. The reader of a pipe must confirm what it has finished; see \"rootdiff consumer confirm\".",
		Example: "  rootdiff follow --prefix parcels/ --old-values\n  rootdiff follow --group archive --prefix deliveries/ >> archive.jsonl\n" +
			"  rootdiff follow --group mail --member a --defer-confirmation | ./send-mail | rootdiff consumer confirm mail\n" +
			"  rootdiff follow --partition 0/4 --name search --cursor \"$CURSOR\"",
		Args: cobra.NoArgs,
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, _ []string) error {
			run.dataCommand = command
			return ignoreInterrupt(ctx, run.followChanges(ctx))
		}),
	}
	flags, options := command.Flags(), &run.options
	flags.StringSliceVar(&run.shardTexts, "shards", nil, "shards to follow (default: all)")
	flags.StringVar(&run.partition, "partition", "", "follow the shards of partition INDEX/COUNT")
	flags.StringSliceVar(&run.cursorTexts, "cursor", nil, "cursors to resume from, one per shard")
	flags.BoolVar(&options.AllowResnapshot, "allow-resnapshot", false, "start a new snapshot of a shard whose cursor has expired")
	flags.BoolVar(&options.StandbyOnly, "standby-only", false, "deliver only what the standby site has stored, and stall while it is unreachable")
	flags.StringVar(&options.ConsumerName, "name", "", `name under which "consumer list" shows the lag`)
	flags.StringVar(&options.Group, "group", "", "share the shards with the other members of this group")
	flags.StringVar(&options.GroupMember, "member", "", "unique ID in the group, with which a restart takes over this process's shards")
	flags.BoolVar(&options.DeferConfirmation, "defer-confirmation", false, `store only the cursors that the reader passes to "consumer confirm"`)
	flags.BoolVar(&options.FencedSink, "fenced-sink", false,
		"pass a dead member's shards on within 3s, for a reader that keeps the highest version of each key (default: true without --defer-confirmation)")
	addFilterFlags(command, &run.filter)
	return command
}

func (r *followRun) followChanges(ctx context.Context) (err error) {
	_, outputMode := getOutputFile(r.OutOrStdout())
	if err := r.parseSelection(); err != nil {
		return err
	}
	if err := r.configureGroup(outputMode); err != nil {
		return err
	}
	r.file, err = r.prepareLineOutput(ctx, false, r.getResumption)
	if err != nil {
		return err
	}
	if r.file == nil {
		// A reader stores a cursor at an unknown time after it has read the line.
		ctx = rpc.WithUnknownPosition(ctx)
	}
	r.options.OnHeartbeat = r.newStalenessReporter()
	r.options.OnError = func(err error) { fmt.Fprintf(r.ErrOrStderr(), "rootdiff: %v\n", err) }
	return r.client.Follow(ctx, r.options, func(ctx context.Context, batch *client.Batch) error {
		shardCount, err := r.client.GetShardCount(ctx)
		if err == nil {
			err = r.printBatch(batch, shardCount)
		}
		if err != nil {
			return client.StopFollow(err)
		}
		return nil
	})
}

func (r *followRun) parseSelection() (err error) {
	options := &r.options
	options.KeysOnly, options.OldValues = r.filter.KeysOnly, r.filter.OldValues
	options.Shards, err = parseShards(r.shardTexts...)
	if err != nil {
		return err
	}
	options.Prefixes, err = r.parseArguments(r.filter.prefixes...)
	if err != nil {
		return err
	}
	if r.Flags().Changed("partition") {
		if _, err := fmt.Sscanf(r.partition+"\n", "%d/%d\n", &options.Partition.Index, &options.Partition.Count); err != nil || options.Partition.Count == 0 {
			return newUsageError("--partition is %q, expected INDEX/COUNT with a COUNT above 0", r.partition)
		}
	}
	for _, text := range r.cursorTexts {
		info, err := client.ParseCursor(client.Cursor(text))
		if err != nil {
			return err
		}
		if _, found := r.cursors[info.Shard]; found {
			return newUsageError("more than one --cursor is for shard %d", info.Shard)
		}
		r.cursors[info.Shard] = client.Cursor(text)
	}
	return nil
}

// configureGroup decides who stores the cursors.
func (r *followRun) configureGroup(outputMode os.FileMode) error {
	options := &r.options
	switch {
	case options.Group == "" && (options.GroupMember != "" || options.DeferConfirmation || options.FencedSink):
		return newUsageError("--member, --defer-confirmation and --fenced-sink need --group")
	case options.Group == "":
		options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
			r.outputMutex.Lock()
			defer r.outputMutex.Unlock()
			return maps.Clone(r.cursors), nil
		}
		return nil
	case len(r.cursors) > 0:
		return newUsageError("--cursor cannot be combined with --group, whose cursors the cluster stores")
	case outputMode&(os.ModeNamedPipe|os.ModeSocket) != 0 && !options.DeferConfirmation:
		return newUsageError("--group cannot know which lines the reader of a pipe has finished. Write to a file, or pass --defer-confirmation "+
			"and have the reader pass its finished cursor lines to \"rootdiff consumer confirm %s\"", options.Group)
	}
	options.StoreCursors = true
	if !r.Flags().Changed("fenced-sink") {
		// Each file has one writer, and its lines have versions.
		options.FencedSink = !options.DeferConfirmation
	}
	options.OnAssign = func(shards []uint32) {
		fmt.Fprintf(r.ErrOrStderr(), "rootdiff: following %d shards in group %q\n", len(shards), options.Group)
	}
	return nil
}

func (r *followRun) getResumption(shardCount uint32) (linefile.Resumption, error) {
	options := &r.options
	selection := wire.ShardSelection{Shards: options.Shards, PartitionIndex: options.Partition.Index, PartitionCount: options.Partition.Count, Prefixes: options.Prefixes}
	shards, err := selection.ListShards(shardCount)
	resumption := linefile.Resumption{Cursors: map[uint32]client.Cursor{}, HasStoredCursors: options.StoreCursors}
	for _, shard := range shards {
		resumption.Cursors[shard] = r.cursors[shard]
	}
	return resumption, err
}

func (r *followRun) printBatch(batch *client.Batch, shardCount uint32) error {
	lines := bulkencode.AppendInParallel(nil, batch.Changes, func(buffer []byte, change *client.Change) []byte {
		return append(jsonform.AppendBatchChange(buffer, batch, change, r.filter.Fields), '\n')
	})
	lines = append(jsonform.AppendBatchEnd(lines, batch, shardCount), '\n')
	r.outputMutex.Lock()
	err := r.writeChunk(lines)
	if err == nil {
		r.cursors[batch.Shard] = batch.Cursor
	}
	r.outputMutex.Unlock()
	// Once the handler returns, the cluster stores the cursor of the batch, or the consumer's lag and hold advance to it.
	if err == nil && r.file != nil && (r.options.StoreCursors || r.options.ConsumerName != "") {
		return r.file.Sync()
	}
	return err
}
