package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func addUndoFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "undo-file", "", `new file for the starting roots, which "rootdiff undo" takes (default: in the temporary directory)`)
}

// operationPlan describes a bulk write that has not begun.
type operationPlan struct {
	// content is what a new undo file gets.
	content *transfer.UndoFile
	// options gets its ID from the undo file.
	options client.OperationOptions
	// isContinued is true if content is the undo file of an interrupted run.
	isContinued bool
}

// planOperation starts at the current roots. description identifies the command and its input.
func (c *dataCommand) planOperation(ctx context.Context, description string) (operationPlan, error) {
	roots, err := c.client.ListShards(ctx)
	return operationPlan{content: transfer.NewUndoFile(description, transfer.NewShardCursors(roots))}, err
}

// adoptInterruptedRun makes the plan that of the first run in interrupted, if that is of the same command, so that a preview
// selects the keys that the continuation will change.
func (p *operationPlan) adoptInterruptedRun(interrupted *transfer.UndoFile) {
	if p.isContinued = interrupted.IsContinuedBy(p.content); p.isContinued {
		p.setFirstRun(interrupted)
	}
}

func (p *operationPlan) setFirstRun(continued *transfer.UndoFile) {
	p.content, p.options.ID = continued, continued.OperationID
	if p.options.Reverts == nil {
		p.options.Start = continued.ListCursors()
	}
}

// operationRun is a bulk write that has begun on its shards.
type operationRun struct {
	*client.OperationRun
	id client.OperationID
	// undoOutput is locked. It is nil if the run has no undo file.
	undoOutput *os.File
	store      *client.Client
	recoveries transfer.Recoveries
}

// beginOperation makes the undo file at undoPath durable, or continues the operation that it names, and then begins the run.
func (c *dataCommand) beginOperation(ctx context.Context, plan operationPlan, undoPath string) (run operationRun, err error) {
	topology, err := c.client.GetTopology(ctx)
	if err != nil {
		return run, err
	}
	run.store, run.recoveries = c.client, topology.RecoveryGenerations
	run.undoOutput, err = openUndoOutput(undoPath)
	if err != nil {
		return run, err
	}
	defer func() {
		if err != nil {
			err = run.finish(ctx, err)
		}
	}()
	var continued *transfer.UndoFile
	if run.undoOutput != nil {
		continued, err = transfer.StartUndoFile(run.undoOutput, plan.content)
		if err != nil {
			return run, fmt.Errorf("--undo-file %s: %w", run.getUndoPath(), err)
		}
	}
	if continued != nil {
		plan.setFirstRun(continued)
	}
	run.id = plan.content.OperationID
	plan.options.ID = run.id
	run.OperationRun, err = c.client.BeginOperation(ctx, plan.options)
	if err != nil && continued != nil && plan.options.Reverts == nil {
		return run, fmt.Errorf("--undo-file %s: %w", run.getUndoPath(), transfer.ExplainExpiredStart(err))
	} else if err != nil || run.undoOutput == nil {
		return run, err
	}
	if continued != nil {
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: continuing %s, so an undo also reverts the interrupted runs\n", run.getUndoPath())
	}
	fmt.Fprintf(c.ErrOrStderr(), "rootdiff: the starting roots are in %[1]s; to revert, run: rootdiff undo %[1]s\n", run.getUndoPath())
	return run, nil
}

// openUndoOutput returns nil for os.DevNull.
func openUndoOutput(path string) (file *os.File, err error) {
	switch path {
	case "":
		file, err = os.CreateTemp("", "rootdiff-*.undo")
	case os.DevNull:
	default:
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND|syscall.O_NOFOLLOW, 0o600)
	}
	if err != nil {
		return nil, newUsageError("--undo-file: %v", err)
	}
	return file, nil
}

func (r operationRun) getUndoPath() string {
	if r.undoOutput == nil {
		return os.DevNull
	}
	return r.undoOutput.Name()
}

// finish closes the undo file, which a later run can continue unless this one is complete. It returns runError, or else its own error.
func (r operationRun) finish(ctx context.Context, runError error) error {
	if runError == nil {
		runError = r.recoveries.CheckUnchanged(ctx, r.store)
	}
	if r.undoOutput == nil {
		return runError
	}
	if runError != nil {
		_ = r.undoOutput.Close() // Its content is synced.
		return runError
	}
	return errors.Join(transfer.FinishUndoFile(r.undoOutput), r.undoOutput.Close())
}
