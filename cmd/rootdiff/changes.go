package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/tools/linefile"
)

func init() {
	addCommand(newWatchCommand)
	addCommand(newDiffCommand)
}

type filterFlags struct {
	jsonform.Fields
	prefixes []string
}

func addFilterFlags(command *cobra.Command, filter *filterFlags) {
	flags := command.Flags()
	flags.StringArrayVar(&filter.prefixes, "prefix", nil, "only keys with this prefix; may be repeated")
	flags.BoolVar(&filter.KeysOnly, "keys-only", false, "leave out the values")
	flags.BoolVar(&filter.OldValues, "old-values", false, "include the values before each change")
	addHexFlag(command)
}

func parseShards(texts ...string) (shards []uint32, err error) {
	for _, text := range texts {
		shard, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, newUsageError("shard is %q, expected a number", text)
		}
		shards = append(shards, uint32(shard))
	}
	return shards, nil
}

// newStalenessReporter returns a heartbeat handler that reports on standard error when the set of
// stale shards changes.
func (c *dataCommand) newStalenessReporter() func(staleShards []uint32) {
	var reported []uint32
	return func(staleShards []uint32) {
		if !slices.Equal(reported, staleShards) {
			reported = slices.Clone(staleShards)
			fmt.Fprintf(c.ErrOrStderr(), "rootdiff: %d shards are stale\n", len(staleShards))
		}
	}
}

func newWatchCommand(global *globalFlags) *cobra.Command {
	var shardTexts, cursors []string
	command := &cobra.Command{
		Use: "watch", Short: "Print doorbells, starting with the current roots",
		Example: "  rootdiff watch --shards 0,5 -o json",
		Args:    cobra.NoArgs,
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, _ []string) (err error) {
			options := client.WatchOptions{OnHeartbeat: command.newStalenessReporter()}
			options.Shards, err = parseShards(shardTexts...)
			if err != nil {
				return err
			}
			for _, cursor := range cursors {
				options.Cursors = append(options.Cursors, client.Cursor(cursor))
			}
			if _, err := command.prepareLineOutput(ctx, false, func(uint32) (linefile.Resumption, error) { return linefile.Resumption{}, nil }); err != nil {
				return ignoreInterrupt(ctx, err)
			}
			return ignoreInterrupt(ctx, command.client.Watch(ctx, options, func(_ context.Context, doorbells []client.Doorbell) error {
				for index := range doorbells {
					if doorbell := &doorbells[index]; command.isJSON() {
						command.writeLine(jsonform.AppendDoorbell(command.getBuffer(), doorbell))
					} else {
						command.writeLine(fmt.Appendf(command.getBuffer(), "shard %d at %s root %s", doorbell.Shard, doorbell.Position, doorbell.Root))
					}
				}
				return command.stdout.Flush()
			}))
		}),
	}
	command.Flags().StringSliceVar(&shardTexts, "shards", nil, "shards to watch (default: all)")
	command.Flags().StringSliceVar(&cursors, "cursor", nil, "skip the doorbells at or below these cursors")
	return command
}

func newDiffCommand(global *globalFlags) *cobra.Command {
	var filter filterFlags
	var from, to string
	command := &cobra.Command{
		Use: "diff [SHARD]", Short: "Print one shard's net changes between two roots",
		Long: "Print one shard's net changes between two roots, in key order. Without --from it is a snapshot.\n" +
			"SHARD may be left out if --from is a cursor. Text output ends with the new cursor on standard error.",
		Example: "  rootdiff diff 5\n  rootdiff diff 5 --from \"$ROOT\" --old-values -o json",
		Args:    cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) (err error) {
			options := client.DiffOptions{From: client.Cursor(from), To: client.Cursor(to), KeysOnly: filter.KeysOnly, OldValues: filter.OldValues}
			options.Prefixes, err = command.parseArguments(filter.prefixes...)
			if err != nil {
				return err
			}
			shardText, err := chooseArgument(command.Command, arguments, "shard")
			if err != nil {
				return err
			}
			if shardText != "" {
				shards, err := parseShards(shardText)
				if err != nil {
					return err
				}
				options.Shard = shards[0]
			} else if info, err := client.ParseCursor(options.From); err == nil {
				options.Shard = info.Shard
			} else {
				return newUsageError("expected a SHARD argument, or a cursor in --from")
			}
			options.Encode = func(changes []client.Change) []byte {
				return bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
					return append(command.appendChange(buffer, change, filter.Fields), '\n')
				})
			}
			resumption := linefile.Resumption{Cursors: map[uint32]client.Cursor{options.Shard: options.From}}
			if _, err := command.prepareLineOutput(ctx, true, func(uint32) (linefile.Resumption, error) { return resumption, nil }); err != nil {
				return err
			}
			previousCursor := options.From
			return command.client.Diff(ctx, options, func(page client.Page) error {
				shardCount, err := command.client.GetShardCount(ctx)
				if err == nil {
					err = command.printPage(page, previousCursor, shardCount)
				}
				previousCursor = page.Cursor
				return err
			})
		}),
	}
	flags := command.Flags()
	flags.String("shard", "", "the same as the SHARD argument")
	flags.StringVar(&from, "from", "", "cursor or root to start from")
	flags.StringVar(&to, "to", "", "cursor or root to end at (default: the current root)")
	addFilterFlags(command, &filter)
	return command
}

func (c *dataCommand) appendChange(buffer []byte, change *client.Change, fields jsonform.Fields) []byte {
	if c.isJSON() {
		return jsonform.AppendChange(buffer, change, fields)
	}
	buffer = c.appendText(append(append(buffer, change.Kind.String()...), '\t'), change.Key)
	if !fields.KeysOnly {
		buffer = c.appendText(append(buffer, '\t'), change.Value)
	}
	if fields.OldValues {
		buffer = c.appendText(append(buffer, '\t'), change.OldValue)
	}
	return buffer
}

func (c *dataCommand) printPage(page client.Page, previousCursor client.Cursor, shardCount uint32) error {
	if c.isJSON() {
		page.Encoded = append(jsonform.AppendChainedPageEnd(page.Encoded, &page, previousCursor, shardCount), '\n')
	}
	err := c.writeChunk(page.Encoded)
	if err == nil && page.Done && !c.isJSON() {
		fmt.Fprintf(c.ErrOrStderr(), "root %s\ncursor %s\n", page.Root, page.Cursor)
	}
	return err
}
