package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func init() { addCommand(newUndoCommand) }

type undoFlags struct {
	rewriteFlags
	prefixTexts []string
	// until is a path, or with sinceText a time.
	until, sinceText string
}

func newUndoCommand(global *globalFlags) *cobra.Command {
	var flags undoFlags
	command := &cobra.Command{
		Use: "undo {FILE | --since TIME}", Short: "Revert a bulk write or a period, and keep later writes",
		Long: "Give keys the values that they had before a bulk write, which must be within the retention period.\n\n" +
			"FILE is the undo file of an import, a \"del --prefix\" or an undo. Only the keys that this command changed last are reverted.\n" +
			"For another bulk write, FILE and --until are responses of /v1/shards from before and after it. Every change\n" +
			"between them under --prefix is then reverted, unless the key has changed again.\n\n" +
			"With --since, the same holds for every change from that second until the time --until, or else until now.",
		Example: "  rootdiff undo parcels.undo\n  rootdiff undo before.json --until after.json --prefix parcels/ --dry-run\n" +
			"  rootdiff undo --since 2027-01-10T14:02:00Z --until 5m --prefix parcels/",
		Args: cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			return runUndo(ctx, command, arguments, &flags)
		}),
	}
	command.Flags().StringArrayVar(&flags.prefixTexts, "prefix", nil, "only keys with this prefix; repeatable")
	command.Flags().StringVar(&flags.until, "until", "", "file with the roots after the bulk write; with --since, the time at which the period ends")
	addTimeFlag(command, &flags.sinceText, "since", "revert the changes from this second on")
	flags.addTo(command)
	addHexFlag(command)
	return command
}

func runUndo(ctx context.Context, command *dataCommand, arguments []string, flags *undoFlags) error {
	if (len(arguments) == 1) == (flags.sinceText != "") {
		return newUsageError(`expected either FILE or --since; see "rootdiff undo --help"`)
	}
	if slices.Contains(flags.prefixTexts, "") {
		return newUsageError("--prefix is empty, which would select every key")
	}
	if command.Flags().Changed("until") && flags.until == "" {
		return newUsageError("--until is empty, expected a file or a time")
	}
	prefixes, err := command.parseArguments(flags.prefixTexts...)
	if err != nil {
		return err
	}
	if flags.sinceText != "" {
		return undoPeriod(ctx, command, prefixes, flags)
	}
	return undoFile(ctx, command, arguments[0], prefixes, flags)
}

func undoPeriod(ctx context.Context, command *dataCommand, prefixes [][]byte, flags *undoFlags) error {
	if flags.until != "" && flags.until != "now" {
		if _, _, err := wire.ParseTime(flags.until); err != nil {
			return fmt.Errorf("--until: %w", err)
		}
	}
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	from, since, err := transfer.ListRoots(ctx, command.client, flags.sinceText)
	if err != nil {
		return fmt.Errorf("--since: %w", err)
	}
	to, until, err := transfer.ListRoots(ctx, command.client, flags.until)
	switch {
	case err != nil:
		return fmt.Errorf("--until: %w", err)
	case !until.IsZero() && !since.Before(until):
		return newUsageError("--since is %s and --until %s, expected an earlier and a later second", describeTime(since), describeTime(until))
	}
	start, end := transfer.UndoFile{Shards: transfer.NewShardCursors(from)}, transfer.UndoFile{Shards: transfer.NewShardCursors(to)}
	target := client.RevertTarget{From: start.ListCursors(), To: end.ListCursors()}
	warningFormat := fmt.Sprintf("This reverts %%d keys that changed from %s until %s.", describeTime(since), describeTime(until))
	return revertTarget(ctx, command, "--since", &target, transfer.Steps{Shards: start.Shards, Prefixes: prefixes}, warningFormat, flags)
}

func undoFile(ctx context.Context, command *dataCommand, path string, prefixes [][]byte, flags *undoFlags) error {
	input, err := openInput(path)
	if err != nil {
		return err
	}
	defer input.Close()
	if !flags.isDryRun {
		if err := transfer.LockRevertedFile(input); err != nil {
			return err
		}
	}
	file, err := readUndoFile(path, input)
	if err != nil {
		return err
	}
	if !file.HasOperation() && (flags.until == "" || len(prefixes) == 0) {
		kind := "a list of roots"
		if file.Version != 0 {
			kind = fmt.Sprintf("an undo file of version %d, and therefore only a list of roots", file.Version)
		}
		return newUsageError("%s is %s, which needs --until and --prefix to tell the bulk write from other writes", path, kind)
	}
	target := client.RevertTarget{Operation: file.OperationID, From: file.ListCursors()}
	target.To, err = readEndCursors(flags.until)
	if err != nil {
		return err
	}
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	return revertTarget(ctx, command, path, &target, transfer.Steps{Shards: file.Shards, Prefixes: prefixes}, "This reverts %d keys.", flags)
}

// revertTarget sets steps.Method. source names the origin of target.
func revertTarget(ctx context.Context, command *dataCommand, source string, target *client.RevertTarget, steps transfer.Steps, warningFormat string, flags *undoFlags) error {
	plan, err := command.planOperation(ctx, fmt.Sprintf("undo %q --prefix=%q (checksum %016x)", source, steps.Prefixes, xxhash.Sum64String(fmt.Sprint(*target))))
	if err != nil {
		return err
	}
	plan.options.Reverts, steps.Method = target, transfer.Stepper.RevertStep
	return (&rewrite{command, &flags.rewriteFlags, plan, steps, warningFormat, "reverted"}).run(ctx)
}

func readUndoFile(path string, input *os.File) (*transfer.UndoFile, error) {
	file, err := transfer.ReadUndoFile(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// readEndCursors returns nil if path is empty.
func readEndCursors(path string) ([]client.Cursor, error) {
	if path == "" {
		return nil, nil
	}
	input, err := openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file, err := readUndoFile(path, input)
	if err != nil {
		return nil, err
	}
	return file.ListCursors(), nil
}
