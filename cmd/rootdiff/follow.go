package main

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// followConcurrency is the number of batches that are encoded at once, each of another shard.
const followConcurrency = 8

func init() { addCommand(newFollowCommand) }

func newFollowCommand(global *globalFlags) *cobra.Command {
	options := client.FollowOptions{ReuseBytes: true, Concurrency: followConcurrency}
	var filter filterFlags
	var shardTexts, cursorTexts []string
	var partition string
	command := &cobra.Command{
		Use: "follow", Short: "Print a snapshot and then changes and cursors, as JSON Lines",
		Long: "Print a snapshot and then changes, as JSON Lines. A line with a \"cursor\" ends each batch of a shard.\n" +
			"To resume, pass the last cursor of each shard.\n\n" +
			"With --group, the processes that have the same name and prefixes share the shards, and the cluster stores the\n" +
			"cursors of what is synced to the output file or read from the pipe. After a crash, the last few seconds are printed again.",
		Example: "  rootdiff follow --prefix parcels/ --old-values\n  rootdiff follow --group archive --prefix deliveries/\n  rootdiff follow --partition 0/4 --name search --cursor \"$CURSOR\"",
		Args:    cobra.NoArgs,
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, _ []string) (err error) {
			options.KeysOnly, options.OldValues, options.OnHeartbeat = filter.KeysOnly, filter.OldValues, command.newStalenessReporter()
			options.Shards, err = parseShards(shardTexts...)
			if err != nil {
				return err
			}
			options.Prefixes, err = command.parseArguments(filter.prefixes...)
			if err != nil {
				return err
			}
			if command.Flags().Changed("partition") {
				if _, err := fmt.Sscanf(partition+"\n", "%d/%d\n", &options.Partition.Index, &options.Partition.Count); err != nil || options.Partition.Count == 0 {
					return newUsageError("--partition is %q, expected INDEX/COUNT with a COUNT above 0", partition)
				}
			}
			cursors := map[uint32]client.Cursor{}
			for _, text := range cursorTexts {
				info, err := client.ParseCursor(client.Cursor(text))
				if err != nil {
					return err
				}
				if _, found := cursors[info.Shard]; found {
					return newUsageError("more than one --cursor is for shard %d", info.Shard)
				}
				cursors[info.Shard] = client.Cursor(text)
			}
			// outputMutex also guards cursors, which has the last printed cursor of each shard.
			var outputMutex sync.Mutex
			switch {
			case options.Group == "":
				options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
					outputMutex.Lock()
					defer outputMutex.Unlock()
					return maps.Clone(cursors), nil
				}
			case len(cursors) > 0:
				return newUsageError("--cursor cannot be combined with --group, whose cursors the cluster stores")
			default:
				options.StoreCursors = true
				options.OnAssign = func(shards []uint32) {
					fmt.Fprintf(command.ErrOrStderr(), "rootdiff: following %d shards in group %q\n", len(shards), options.Group)
				}
			}
			// Follow retries indefinitely, which would hide a wrong --endpoints.
			if _, err := command.client.GetShardCount(ctx); err != nil {
				return ignoreInterrupt(ctx, err)
			}
			if err := command.prepareLineOutput(); err != nil {
				return err
			}
			var delivery deliveryTracker
			delivery.file, delivery.mode = getOutputFile(command.OutOrStdout())
			if !delivery.mode.IsRegular() {
				// A reader stores a cursor at an unknown time after it has read the line.
				ctx = rpc.WithUnknownPosition(ctx)
			}
			return ignoreInterrupt(ctx, command.client.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
				lines := bulkencode.AppendInParallel(nil, batch.Changes, func(buffer []byte, change *client.Change) []byte {
					return append(jsonform.AppendShardChange(buffer, batch.Shard, change, filter.Fields), '\n')
				})
				lines = append(jsonform.AppendBatchEnd(lines, batch), '\n')
				outputMutex.Lock()
				var endOffset int64
				err := command.writeChunk(lines)
				if err == nil {
					endOffset, cursors[batch.Shard] = delivery.writtenBytes.Add(int64(len(lines))), batch.Cursor
				}
				outputMutex.Unlock()
				// Once this handler returns, the cluster stores the cursor of the batch, or the consumer's lag and hold advance to it.
				if err == nil && (options.StoreCursors || options.ConsumerName != "") {
					err = delivery.waitForDelivery(command.unbuffered.ctx, endOffset)
				}
				if err != nil {
					return client.StopFollow(err)
				}
				return nil
			}))
		}),
	}
	flags := command.Flags()
	flags.StringSliceVar(&shardTexts, "shards", nil, "shards to follow (default: all)")
	flags.StringVar(&partition, "partition", "", "follow the shards of partition INDEX/COUNT")
	flags.StringSliceVar(&cursorTexts, "cursor", nil, "cursors to resume from, one per shard")
	flags.BoolVar(&options.AllowResnapshot, "allow-resnapshot", false, "start a new snapshot of a shard whose cursor has expired")
	flags.StringVar(&options.ConsumerName, "name", "", `name under which "consumer list" shows the lag`)
	flags.StringVar(&options.Group, "group", "", "share the shards with the other members of this group")
	addFilterFlags(command, &filter)
	return command
}
