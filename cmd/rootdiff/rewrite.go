package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// rewriteFlags are the flags of the commands whose keys the shards select: "del --prefix" and undo.
type rewriteFlags struct {
	recordsPerSecond   uint
	isDryRun, isForced bool
	undoPath           string
}

func (f *rewriteFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.UintVar(&f.recordsPerSecond, "rate", 0, "maximum keys per second; 0 means no limit")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "only print the keys")
	flags.BoolVar(&f.isForced, "force", false, "do not count the keys and ask for confirmation")
	addUndoFileFlag(command, &f.undoPath)
}

// rewrite is one invocation of such a command.
type rewrite struct {
	*dataCommand
	flags *rewriteFlags
	plan  operationPlan
	steps transfer.Steps
	// warningFormat takes the key count.
	warningFormat, pastVerb string
}

// run counts the keys and asks for confirmation, unless the flags say otherwise, and then changes them.
func (r *rewrite) run(ctx context.Context) error {
	if r.flags.isDryRun {
		return r.previewKeys(ctx, func(keys [][]byte) {
			for _, key := range keys {
				r.printKey(key)
			}
		})
	}
	var keyCount int64
	if !r.flags.isForced {
		var err error
		keyCount, err = r.countKeys(ctx)
		if err == nil && keyCount == 0 {
			// A delayed step of a killed command must not follow this one. One that precedes the fence needs a confirmation.
			var run operationRun
			run, err = r.beginOperation(ctx, r.plan, os.DevNull)
			if err == nil {
				keyCount, err = r.countKeys(ctx)
			}
			if err == nil && keyCount == 0 {
				return r.applySteps(ctx, run, 0, "")
			}
		}
		if err == nil {
			err = confirmAction(r.Command, r.warningFormat, keyCount)
		}
		if err != nil {
			return err
		}
	}
	run, err := r.beginOperation(ctx, r.plan, r.flags.undoPath)
	if err != nil {
		return err
	}
	return r.applySteps(ctx, run, keyCount, run.getUndoPath())
}

func (r *rewrite) previewKeys(ctx context.Context, onKeys func(keys [][]byte)) error {
	preview, err := r.client.PreviewOperation(ctx, r.plan.options)
	if err == nil {
		_, err = r.steps.Run(ctx, preview, 0, func(result client.StepResult) { onKeys(result.Keys) })
	}
	return err
}

func (r *rewrite) countKeys(ctx context.Context) (keyCount int64, err error) {
	progress := newProgressBar(r.ErrOrStderr())
	defer progress.clear()
	err = r.previewKeys(ctx, func(keys [][]byte) {
		keyCount += int64(len(keys))
		progress.addRecords("counting", int64(len(keys)), -1)
	})
	return keyCount, err
}

// applySteps finishes run and prints the summary. It takes a keyCount of 0 if that is unknown.
func (r *rewrite) applySteps(ctx context.Context, run operationRun, keyCount int64, undoPath string) error {
	progress := newProgressBar(r.ErrOrStderr())
	var changedCount int64
	totals, err := r.steps.Run(ctx, run.OperationRun, r.flags.recordsPerSecond, func(result client.StepResult) {
		changedCount += result.ChangedCount
		progress.addRecords("writing", result.ChangedCount, computeFraction(changedCount, keyCount))
	})
	progress.clear()
	err = run.finish(ctx, err)
	switch {
	case errors.Is(err, client.ErrResnapshotRequired) || errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrConditionFailed):
		return fmt.Errorf("%w; %s at least %d keys", err, r.pastVerb, totals.ChangedCount)
	case err != nil:
		return fmt.Errorf("%w; %s at least %d keys, run the command again to continue", err, r.pastVerb, totals.ChangedCount)
	case r.isJSON():
		return writeJSON(r.stdout, struct {
			transfer.StepTotals
			UndoPath string `json:"undo_file,omitempty"`
		}{totals, undoPath})
	}
	line := fmt.Appendf(nil, "%s %d keys", r.pastVerb, totals.ChangedCount)
	if totals.SkippedCount > 0 {
		line = fmt.Appendf(line, ", and skipped %d that others had changed", totals.SkippedCount)
	}
	r.writeLine(line)
	return nil
}

// deletePrefix implements "del --prefix".
func deletePrefix(ctx context.Context, command *dataCommand, prefixText string, flags *rewriteFlags) error {
	if prefixText == "" {
		return newUsageError("--prefix is empty, which would delete every key")
	}
	prefixes, err := command.parseArguments(prefixText)
	if err != nil {
		return err
	}
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	plan, err := command.planOperation(ctx, fmt.Sprintf("del --prefix %q", prefixes[0]))
	if err != nil {
		return err
	}
	plan.options.Start = plan.content.ListCursors()
	plan.prepareContinuation = func(continued *transfer.UndoFile, _ *client.OperationOptions) error {
		return transfer.CheckDeletionContinuation(ctx, command.client, continued, plan.content, prefixes[0])
	}
	steps := transfer.Steps{Method: transfer.Stepper.DeletePrefixStep, Shards: plan.content.Shards, Prefixes: prefixes}
	return (&rewrite{command, flags, plan, steps, "This deletes %d keys.", "deleted"}).run(ctx)
}
