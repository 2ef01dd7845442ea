package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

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
	period, err := resolvePeriod(ctx, command.client, prefixes, flags)
	if err != nil {
		return err
	}
	since, until := period.Since.Time, period.Until.Time
	if !until.IsZero() && !since.Before(until) {
		return newUsageError("--since is %s and --until %s, expected an earlier and a later second", describeTime(since), describeTime(until))
	}
	undo, err := planUndo(ctx, command, "--since", period.GetTarget(), prefixes, flags)
	if err != nil {
		return err
	}
	undo.plan.content.Period = period
	untilText := "the start of this undo"
	if !until.IsZero() {
		untilText = describeTime(until)
	}
	undo.warningFormat = fmt.Sprintf("This reverts %%d keys that changed from %s until %s.", describeTime(since), untilText)
	return undo.run(ctx)
}

// resolvePeriod returns the period of the interrupted run in --undo-file if the flags name it, and otherwise resolves them now.
func resolvePeriod(ctx context.Context, store *client.Client, prefixes [][]byte, flags *undoFlags) (*transfer.Period, error) {
	if file := transfer.ReadInterruptedUndoFile(flags.undoPath); file != nil && file.Period != nil &&
		file.Command == describeUndo("--since", file.Period.GetTarget(), prefixes) &&
		file.Period.Since.IsNamedBy(flags.sinceText) && file.Period.Until.IsNamedBy(flags.until) {
		return file.Period, nil
	}
	since, err := transfer.ResolvePeriodBound(ctx, store, flags.sinceText)
	if err != nil {
		return nil, fmt.Errorf("--since: %w", err)
	}
	untilText := cmp.Or(flags.until, "now")
	if untilText == "now" && flags.undoPath == os.DevNull {
		// Without an undo file, only a time can name the same end again.
		present, err := store.GetTime(ctx)
		if err != nil {
			return nil, err
		}
		untilText = describeTime(present.Truncate(time.Second).Add(time.Second))
	}
	until, err := transfer.ResolvePeriodBound(ctx, store, untilText)
	if err != nil {
		return nil, fmt.Errorf("--until: %w", err)
	}
	return &transfer.Period{Since: since, Until: until}, nil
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
	undo, err := planUndo(ctx, command, path, &target, prefixes, flags)
	if err != nil {
		return err
	}
	undo.steps.Shards = file.Shards
	return undo.run(ctx)
}

// describeUndo returns the Command of the undo's own undo file.
func describeUndo(source string, target *client.RevertTarget, prefixes [][]byte) string {
	return fmt.Sprintf("undo %q --prefix=%q (checksum %016x)", source, prefixes, xxhash.Sum64String(fmt.Sprint(*target)))
}

// planUndo returns the undo of target on all shards. source names the origin of target.
func planUndo(ctx context.Context, command *dataCommand, source string, target *client.RevertTarget, prefixes [][]byte, flags *undoFlags) (*rewrite, error) {
	plan, err := command.planOperation(ctx, describeUndo(source, target, prefixes))
	plan.options.Reverts = target
	steps := transfer.Steps{Method: transfer.Stepper.RevertStep, Shards: plan.content.Shards, Prefixes: prefixes}
	return &rewrite{command, &flags.rewriteFlags, plan, steps, "This reverts %d keys.", "reverted"}, err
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
