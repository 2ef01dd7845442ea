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
	r.plan.adoptInterruptedRun(transfer.ReadInterruptedUndoFile(r.flags.undoPath))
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
		if err == nil && keyCount == 0 && !r.plan.isContinued {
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
		// A continuation changes only keys of the first run, so one with none left has nothing to confirm.
		if err == nil && keyCount > 0 {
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
	if r.plan.content.Period != nil {
		fmt.Fprintf(r.ErrOrStderr(), "rootdiff: after an interruption, %s\n", r.formatContinuationAdvice(run))
	}
	return r.applySteps(ctx, run, keyCount, run.getUndoPath())
}

// formatContinuationAdvice names the command that finishes the job of run. Without its undo file, a repetition of the
// command line would resolve relative times and the starting roots anew.
func (r *rewrite) formatContinuationAdvice(run operationRun) string {
	overrides := map[string]string{}
	if run.undoOutput != nil {
		overrides["undo-file"] = run.getUndoPath()
	} else if r.plan.options.Reverts == nil {
		return "a repetition is a new deletion, which includes the keys that were stored meanwhile"
	}
	if period := r.plan.content.Period; period != nil {
		overrides["since"] = describeTime(period.Since.Time)
		if !period.Until.Time.IsZero() {
			overrides["until"] = describeTime(period.Until.Time)
		}
	}
	return "continue with: " + formatCommandLine(r.Command, overrides)
}

func (r *rewrite) previewKeys(ctx context.Context, onKeys func(keys [][]byte)) error {
	preview, err := r.client.PreviewOperation(ctx, r.plan.options)
	if err == nil {
		_, err = r.steps.Run(ctx, preview, 0, func(result client.StepResult) { onKeys(result.Keys) })
	}
	if err != nil && r.plan.isContinued && r.plan.options.Reverts == nil {
		return fmt.Errorf("--undo-file %s: %w", r.flags.undoPath, transfer.ExplainExpiredStart(err))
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
		return fmt.Errorf("%w; %s at least %d keys; %s", err, r.pastVerb, totals.ChangedCount, r.formatContinuationAdvice(run))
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
	steps := transfer.Steps{Method: transfer.Stepper.DeletePrefixStep, Shards: plan.content.Shards, Prefixes: prefixes}
	return (&rewrite{command, flags, plan, steps, "This deletes %d keys.", "deleted"}).run(ctx)
}
