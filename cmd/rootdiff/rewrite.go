package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func init() { addCommand(newUndoCommand) }

// rewriteFlags are the flags of the commands that derive writes from a diff.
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

func addUndoFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "undo-file", "", `new file for the starting roots, which "rootdiff undo" takes (default: in the temporary directory)`)
}

func (c *dataCommand) listCurrentRoots(ctx context.Context) ([]transfer.ShardCursor, error) {
	roots, err := c.client.ListShards(ctx)
	return transfer.NewShardCursors(roots), err
}

// createUndoFile starts a run in the undo file of a bulk write, names that file on standard error and returns its path.
// The writer is nil for os.DevNull.
func (c *dataCommand) createUndoFile(ctx context.Context, path string, run transfer.UndoRun) (string, *transfer.UndoWriter, error) {
	file, err := openUndoOutput(path)
	if err != nil {
		return "", nil, err
	}
	return c.startUndoRun(ctx, file, run)
}

// openUndoOutput returns nil for os.DevNull.
func openUndoOutput(path string) (file *os.File, err error) {
	switch path {
	case "":
		file, err = os.CreateTemp("", "rootdiff-*.undo")
	case os.DevNull:
	default:
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	}
	if err != nil {
		return nil, newUsageError("--undo-file: %v", err)
	}
	return file, nil
}

// startUndoRun is createUndoFile for a result of openUndoOutput.
func (c *dataCommand) startUndoRun(ctx context.Context, file *os.File, run transfer.UndoRun) (string, *transfer.UndoWriter, error) {
	if file == nil {
		return os.DevNull, nil, nil
	}
	writer, err := transfer.NewUndoWriter(ctx, c.client, file, run)
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("--undo-file %s: %w", file.Name(), err), file.Close())
	}
	if writer.IsContinuation() {
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: appending to %s, so an undo also reverts the interrupted runs\n", file.Name())
	}
	fmt.Fprintf(c.ErrOrStderr(), "rootdiff: the starting roots are in %[1]s; to revert, run: rootdiff undo %[1]s\n", file.Name())
	return file.Name(), writer, nil
}

// rewriteJob is a rewrite with what its own undo file needs.
type rewriteJob struct {
	*transfer.Rewrite
	// run holds the roots at the start of the command.
	run transfer.UndoRun
	// revertedRuns holds the runs that an undo reverts.
	revertedRuns []*transfer.UndoRun
	// endRoots holds the roots at which the diffs end. Changes after them are kept.
	endRoots []transfer.ShardCursor
	// undoLog is nil unless the job reverts an undo file that has a path.
	undoLog *transfer.UndoLog
	// unfencedLog is undoLog with the roots from before the confirmation, if the fence has replaced those.
	unfencedLog *transfer.UndoLog
	// unfencedFile is nil unless the job reverts a command that may have writes in flight.
	unfencedFile *transfer.UndoFile
	// hasFixedEnd is true if endRoots are those of --until.
	hasFixedEnd bool
}

// rewriteSummary is the output of a rewrite.
type rewriteSummary struct {
	transfer.RewriteResult
	UndoPath string `json:"undo_file,omitempty"`

	unrestorableCount int64
}

func (c *dataCommand) countWrites(ctx context.Context, rewrite *transfer.Rewrite) (int64, error) {
	progress := newProgressBar(c.ErrOrStderr())
	defer progress.clear()
	var writeCount atomic.Int64
	err := rewrite.Visit(ctx, func(_ context.Context, operations []client.Operation) error {
		writeCount.Add(int64(len(operations)))
		progress.addRecords("counting", int64(len(operations)), -1)
		return nil
	})
	return writeCount.Load(), err
}

// applyRewrite takes a totalCount of 0 if that is unknown.
func (c *dataCommand) applyRewrite(ctx context.Context, rewrite rewriteJob, flags *rewriteFlags, totalCount int64) (summary rewriteSummary, _ error) {
	undoOutput, err := openUndoOutput(flags.undoPath)
	if err != nil {
		return summary, err
	}
	if err := c.fenceRevertedWrites(ctx, &rewrite, undoOutput); err != nil {
		_ = undoOutput.Close() // It is nil or unmodified.
		return summary, err
	}
	undoPath, undoWriter, err := c.startUndoRun(ctx, undoOutput, rewrite.run)
	if err != nil {
		return summary, err
	}
	reverted := newRevertedProgress(rewrite.revertedRuns, rewrite.run.RevertedPath, c.ErrOrStderr())
	if err := cmp.Or(rewrite.unfencedLog.RecordStart(), rewrite.undoLog.RecordStart()); err != nil {
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: %v; a repetition of this undo would revert keys that others have changed back\n", err)
	}
	progress := newProgressBar(c.ErrOrStderr())
	defer progress.clear()
	var sentCount atomic.Int64
	var unrestorableCount atomic.Int64
	summary.UndoPath = undoPath
	summary.RewriteResult, err = rewrite.Apply(ctx, transfer.RewriteOptions{RecordsPerSecond: flags.recordsPerSecond, Undo: undoWriter, StartRoots: rewrite.endRoots, OnProgress: func(writeCount int) {
		progress.addRecords("writing", int64(writeCount), computeFraction(sentCount.Add(int64(writeCount)), totalCount))
	}, OnUnrestorable: func(key []byte) {
		unrestorableCount.Add(1)
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: not reverted: %s\n", c.appendText(nil, key))
	}, OnRewritten: sync.OnceFunc(func() {
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: skipping keys that have changed since an earlier undo of this file; to revert them again, delete %s\n", rewrite.undoLog.GetPath())
	}), BeforeWrite: sync.OnceValue(reverted.removeImportStates), OnChanged: reverted.recordRestoredKeys})
	if err != nil && !summary.MayHaveChanged {
		// An entry that stays only makes a later undo skip keys, which that undo reports.
		_ = errors.Join(rewrite.unfencedLog.CancelStart(), rewrite.undoLog.CancelStart())
	}
	summary.unrestorableCount = unrestorableCount.Load()
	err = cmp.Or(err, undoWriter.Close(err == nil))
	if err == nil && summary.MayHaveChanged && rewrite.undoLog != nil {
		// A repetition sees that a key has changed back only if a published root holds this undo's write.
		if _, err := c.listCurrentRoots(ctx); err != nil {
			fmt.Fprintf(c.ErrOrStderr(), "rootdiff: %v; a repetition of this undo may revert keys that others have changed back\n", err)
		}
	}
	return summary, err
}

// runRewrite applies rewrite. Without --force it first reads the diffs to count the writes, and asks for confirmation. warningFormat takes the count.
func (c *dataCommand) runRewrite(ctx context.Context, rewrite rewriteJob, flags *rewriteFlags, warningFormat, pastVerb string) (err error) {
	if flags.isDryRun {
		return c.printRewrite(ctx, rewrite.Rewrite)
	}
	var totalCount int64
	if !flags.isForced {
		totalCount, err = c.countWrites(ctx, rewrite.Rewrite)
		if err == nil && totalCount > 0 {
			err = confirmAction(c.Command, warningFormat, totalCount)
		}
		if err != nil {
			return err
		}
	}
	isEmpty := !flags.isForced && totalCount == 0
	if isEmpty && rewrite.unfencedFile != nil {
		// Writes that applied before the fence need a confirmation and an undo file.
		if err := c.fenceRevertedWrites(ctx, &rewrite, nil); err != nil {
			return err
		}
		return c.runRewrite(ctx, rewrite, flags, warningFormat, pastVerb)
	}
	if isEmpty {
		flags.undoPath = os.DevNull
	}
	summary, err := c.applyRewrite(ctx, rewrite, flags, totalCount)
	switch {
	case err != nil && summary.UndoPath == "":
		return err
	case errors.Is(err, client.ErrResnapshotRequired) || errors.Is(err, client.ErrPermissionDenied):
		return fmt.Errorf("%w; %s at least %d keys", err, pastVerb, summary.ChangedCount)
	case err != nil:
		return fmt.Errorf("%w; %s at least %d keys, run the command again to continue", err, pastVerb, summary.ChangedCount)
	case summary.unrestorableCount > 0:
		return apierror.New(apierror.ConditionFailed, "%s %d keys; %d others keep the imported value, because other writers changed them continuously during the import and no saved root holds their previous value",
			pastVerb, summary.ChangedCount, summary.unrestorableCount)
	case isEmpty:
		summary.UndoPath = ""
	}
	if c.isJSON() {
		return writeJSON(c.stdout, summary)
	}
	line := fmt.Appendf(nil, "%s %d keys", pastVerb, summary.ChangedCount)
	if summary.SkippedCount > 0 {
		line = fmt.Appendf(line, ", and skipped %d that others had changed", summary.SkippedCount)
	}
	c.writeLine(line)
	return nil
}

func (c *dataCommand) printRewrite(ctx context.Context, rewrite *transfer.Rewrite) error {
	var mutex sync.Mutex
	return rewrite.Visit(ctx, func(_ context.Context, operations []client.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		for index := range operations {
			c.printKey(operations[index].Key)
		}
		return nil
	})
}

// deletePrefix implements "del --prefix".
func deletePrefix(ctx context.Context, command *dataCommand, prefixText string, flags *rewriteFlags) error {
	if prefixText == "" {
		return newUsageError("--prefix is empty, which would delete every key")
	}
	parsed, err := command.parseArguments(prefixText)
	if err != nil {
		return err
	}
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	roots, err := command.listCurrentRoots(ctx)
	if err != nil {
		return err
	}
	job := rewriteJob{Rewrite: transfer.NewPrefixDeletion(command.client, roots, parsed[0]), run: transfer.UndoRun{Command: fmt.Sprintf("del --prefix %q", parsed[0]), DeletedPrefixes: parsed, Shards: roots}, endRoots: roots}
	return command.runRewrite(ctx, job, flags, "This deletes %d keys.", "deleted")
}

func readUndoFile(path string, file *os.File) (*transfer.UndoFile, error) {
	undoFile, err := transfer.ReadUndoFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return undoFile, nil
}

// resolveUndoPath returns the absolute path of file without symbolic links, or "" if it has none or is a list of roots.
func resolveUndoPath(path string, file *transfer.UndoFile) string {
	info, err := os.Stat(path)
	if path == "-" || err != nil || !info.Mode().IsRegular() || !file.HasFingerprints() {
		return ""
	}
	if directory, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		path = directory + "/" + path // filepath.Abs would apply ".." before the links in directory.
	}
	resolvedPath, _ := filepath.EvalSymlinks(path) // It is empty after an error, as for a deleted file in /dev/fd.
	return resolvedPath
}

// planUndo sets job.Rewrite and job.undoLog for an undo of file with the job's roots.
func (c *dataCommand) planUndo(job *rewriteJob, file *transfer.UndoFile) (err error) {
	if job.run.RevertedPath != "" {
		job.undoLog, err = transfer.ReadUndoLog(job.run.RevertedPath, file, job.run.ReadablePrefixes, job.run.Shards)
		if err != nil {
			return err
		}
	}
	job.Rewrite, err = transfer.NewUndo(c.client, file, job.undoLog, job.endRoots, job.run.ReadablePrefixes)
	return err
}

// fenceRevertedWrites stops the writes in flight of job.unfencedFile, and extends job to those that have applied meanwhile.
// That fails a running command whose file was copied, so it follows the confirmation, and first validates undoOutput unless that is nil.
func (c *dataCommand) fenceRevertedWrites(ctx context.Context, job *rewriteJob, undoOutput *os.File) (err error) {
	file, startRoots := job.unfencedFile, job.endRoots
	if file == nil {
		return nil
	}
	if undoOutput != nil {
		if _, err := transfer.LockUndoFile(ctx, c.client, undoOutput, &job.run); err != nil {
			return fmt.Errorf("--undo-file %s: %w", undoOutput.Name(), err)
		}
	}
	if err := file.FenceWrites(ctx, c.client, job.endRoots, job.run.ReadablePrefixes); err != nil {
		return err
	}
	if err := job.undoLog.RecordOutcomes(file); err != nil {
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: %v; a repetition of this undo may count the writes in flight as applied\n", err)
	}
	job.unfencedFile = nil
	if job.hasFixedEnd {
		return nil
	}
	job.endRoots, err = c.listCurrentRoots(ctx)
	if err != nil {
		return err
	}
	job.run.Shards, job.unfencedLog = job.endRoots, job.undoLog
	if err := c.planUndo(job, file); err != nil {
		return err
	}
	job.KeepChangesSince(file, startRoots)
	return nil
}

func newUndoCommand(global *globalFlags) *cobra.Command {
	var flags rewriteFlags
	var prefixTexts []string
	var untilPath string
	command := &cobra.Command{
		Use: "undo FILE", Short: "Revert a bulk write, and keep later writes",
		Long: "Give keys the values that they had at earlier roots, which must be within the retention period.\n\n" +
			"FILE is the undo file of an import, a \"del --prefix\" or an undo. Only the keys that still hold what that command wrote change.\n" +
			"For another bulk write, FILE and --until are responses of /v1/shards from before and after it. Every change\n" +
			"between them under --prefix is then reverted, unless the key has changed again.",
		Example: "  rootdiff undo parcels.undo\n  rootdiff undo before.json --until after.json --prefix parcels/ --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			if slices.Contains(prefixTexts, "") {
				return newUsageError("--prefix is empty, which would select every key")
			}
			if command.Flags().Changed("until") && untilPath == "" {
				return newUsageError("--until is empty, expected a file")
			}
			prefixes, err := command.parseArguments(prefixTexts...)
			if err != nil {
				return err
			}
			input, err := openInput(arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			if !flags.isDryRun {
				if err := transfer.LockRevertedFile(input); err != nil {
					return err
				}
			}
			file, err := readUndoFile(arguments[0], input)
			if err != nil {
				return err
			}
			if !file.HasFingerprints() && (untilPath == "" || len(prefixes) == 0) {
				return newUsageError("%s is a list of roots, which needs --until and --prefix to tell the bulk write from other writes", arguments[0])
			}
			if err := command.useBulkTimeout(ctx); err != nil {
				return err
			}
			currentRoots, err := command.listCurrentRoots(ctx)
			if err != nil {
				return err
			}
			endRoots, err := readEndRoots(untilPath, currentRoots)
			if err != nil {
				return err
			}
			inputRoots := file.Runs[len(file.Runs)-1].Shards
			if untilPath != "" {
				inputRoots = slices.Concat(inputRoots, endRoots)
			}
			description := fmt.Sprintf("undo %q --prefix=%q (checksum %016x)", arguments[0], prefixes, xxhash.Sum64String(fmt.Sprint(inputRoots)))
			run := transfer.UndoRun{Command: description, RevertedPath: resolveUndoPath(arguments[0], file), ReadablePrefixes: prefixes, Shards: currentRoots}
			job := rewriteJob{run: run, revertedRuns: file.Runs, endRoots: endRoots, hasFixedEnd: untilPath != ""}
			if file.NeedsFence() {
				job.unfencedFile = file
			}
			if err := command.planUndo(&job, file); err != nil {
				return err
			}
			return command.runRewrite(ctx, job, &flags, "This reverts %d keys.", "reverted")
		}),
	}
	command.Flags().StringArrayVar(&prefixTexts, "prefix", nil, "only keys with this prefix; repeatable")
	command.Flags().StringVar(&untilPath, "until", "", "file with the roots after the bulk write")
	flags.addTo(command)
	addHexFlag(command)
	return command
}

// readEndRoots returns the roots in path, or the current ones if path is empty.
func readEndRoots(path string, currentRoots []transfer.ShardCursor) ([]transfer.ShardCursor, error) {
	if path == "" {
		return currentRoots, nil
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
	return file.Runs[0].Shards, nil
}
