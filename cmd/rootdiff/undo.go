package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func init() { addCommand(newUndoCommand) }

type undoFlags struct {
	rewriteFlags
	prefixTexts []string
	untilPath   string
}

func newUndoCommand(global *globalFlags) *cobra.Command {
	var flags undoFlags
	command := &cobra.Command{
		Use: "undo FILE", Short: "Revert a bulk write, and keep later writes",
		Long: "Give keys the values that they had before a bulk write, which must be within the retention period.\n\n" +
			"FILE is the undo file of an import, a \"del --prefix\" or an undo. Only the keys that this command changed last are reverted.\n" +
			"For another bulk write, FILE and --until are responses of /v1/shards from before and after it. Every change\n" +
			"between them under --prefix is then reverted, unless the key has changed again.",
		Example: "  rootdiff undo parcels.undo\n  rootdiff undo before.json --until after.json --prefix parcels/ --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			return runUndo(ctx, command, arguments[0], &flags)
		}),
	}
	command.Flags().StringArrayVar(&flags.prefixTexts, "prefix", nil, "only keys with this prefix; repeatable")
	command.Flags().StringVar(&flags.untilPath, "until", "", "file with the roots after the bulk write")
	flags.addTo(command)
	addHexFlag(command)
	return command
}

func runUndo(ctx context.Context, command *dataCommand, path string, flags *undoFlags) error {
	if slices.Contains(flags.prefixTexts, "") {
		return newUsageError("--prefix is empty, which would select every key")
	}
	if command.Flags().Changed("until") && flags.untilPath == "" {
		return newUsageError("--until is empty, expected a file")
	}
	prefixes, err := command.parseArguments(flags.prefixTexts...)
	if err != nil {
		return err
	}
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
	if !file.HasOperation() && (flags.untilPath == "" || len(prefixes) == 0) {
		kind := "a list of roots"
		if file.Version != 0 {
			kind = fmt.Sprintf("an undo file of version %d, and therefore only a list of roots", file.Version)
		}
		return newUsageError("%s is %s, which needs --until and --prefix to tell the bulk write from other writes", path, kind)
	}
	target := client.RevertTarget{Operation: file.OperationID, From: file.ListCursors()}
	target.To, err = readEndCursors(flags.untilPath)
	if err != nil {
		return err
	}
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	plan, err := command.planOperation(ctx, fmt.Sprintf("undo %q --prefix=%q (checksum %016x)", path, prefixes, xxhash.Sum64String(fmt.Sprint(target))))
	if err != nil {
		return err
	}
	plan.options.Reverts = &target
	steps := transfer.Steps{Method: transfer.Stepper.RevertStep, Shards: file.Shards, Prefixes: prefixes}
	return (&rewrite{command, &flags.rewriteFlags, plan, steps, "This reverts %d keys.", "reverted"}).run(ctx)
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
