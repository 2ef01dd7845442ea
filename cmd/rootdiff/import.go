package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func init() { addCommand(newImportCommand) }

type importFlags struct {
	transfer.ImportOptions
	resume, isDryRun bool
	undoPath         string
}

func newImportCommand(global *globalFlags) *cobra.Command {
	var options importFlags
	command := &cobra.Command{
		Use: "import [FILE]", Short: "Write the records of a JSON Lines or CSV file",
		Long: "Write the records of a JSON Lines or CSV file, or of standard input. Later lines win.\n\n" +
			"JSON Lines has one {\"key\", \"value\"} object per line; CSV has a header with the columns key and value.\n" +
			"Binary data goes in key_base64 and value_base64. With --key-template, any table is stored as JSON objects.\n" +
			"The JSON output of diff and follow is applied with its deletes.\n" +
			"A file is checked completely before the first write;\n" +
			"a pipe is imported up to its first bad line.",
		Example: "  rootdiff import parcels.csv --key-template 'parcels/${tracking_number}'\n" +
			"  rootdiff import parcels.jsonl --resume --rate 50000\n  zcat parcels.jsonl.gz | rootdiff import --if-absent\n  rootdiff import changes.jsonl",
		Args: cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			startedAt := time.Now()
			result, err := runImport(ctx, command, append(arguments, "-")[0], &options)
			switch {
			case err != nil:
			case command.isJSON():
				err = writeJSON(command.stdout, struct {
					transfer.ImportResult
					UndoPath string `json:"undo_file,omitempty"`
				}{result, options.undoPath})
			case options.isDryRun:
				fmt.Fprintf(command.stdout, "%d records are valid; nothing was written\n", result.RecordCount)
			case options.IfAbsent:
				fmt.Fprintf(command.stdout, "imported %d records and skipped %d existing keys in %s\n",
					result.RecordCount-result.SkippedCount, result.SkippedCount, formatElapsed(startedAt))
			case result.DeleteCount > 0:
				fmt.Fprintf(command.stdout, "imported %d records and %d deletes in %s; %d replaced an existing value\n",
					result.RecordCount-result.DeleteCount, result.DeleteCount, formatElapsed(startedAt), result.ReplacedCount)
			default:
				fmt.Fprintf(command.stdout, "imported %d records in %s; %d replaced an existing value\n",
					result.RecordCount, formatElapsed(startedAt), result.ReplacedCount)
			}
			return err
		}),
	}
	addInputFlags(command, &options.Options)
	flags := command.Flags()
	flags.BoolVar(&options.IfAbsent, "if-absent", false, "leave existing keys alone")
	flags.UintVar(&options.RecordsPerSecond, "rate", 0, "maximum records per second; 0 means no limit")
	flags.Int64Var(&options.StartLine, "start-line", 1, "skip the records before this line, unless the cluster has lost one of them")
	flags.BoolVar(&options.resume, "resume", false, "record the progress in FILE.resume, and continue from it if it exists")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only check the input; needs no cluster")
	addUndoFileFlag(command, &options.undoPath)
	return command
}

func formatElapsed(startedAt time.Time) string {
	return formatMilliseconds(time.Since(startedAt).Milliseconds())
}

// unmodifiedFileReader fails instead of returning bytes that may differ from those that file had at initialInfo.
type unmodifiedFileReader struct {
	file        *os.File
	initialInfo os.FileInfo
	// content is file or a section of it.
	content io.Reader
}

func (r unmodifiedFileReader) Read(buffer []byte) (int, error) {
	byteCount, readErr := r.content.Read(buffer)
	info, err := r.file.Stat()
	if err != nil {
		return 0, err
	}
	if info.Size() != r.initialInfo.Size() || !info.ModTime().Equal(r.initialInfo.ModTime()) {
		return 0, fmt.Errorf("%s: %w (%d bytes at the start, %d now)", r.file.Name(), errInputModified, r.initialInfo.Size(), info.Size())
	}
	return byteCount, readErr
}

var errInputModified = errors.New("the file was modified during the import")

// checkedInput describes the input of an import. It is zero for a pipe.
type checkedInput struct {
	recordCount, lastLine int64
	checksum              uint64
	// shards lists those that the import must begin on. Empty means all.
	shards []uint32
}

func checkImportInput(ctx context.Context, command *dataCommand, input io.Reader, options *importFlags,
	onProgress func(recordCount int64)) (checked checkedInput, err error) {
	// A delayed step on another shard cannot overwrite a record of the import. --resume needs its operation on every shard.
	var shardCount uint32
	if !options.isDryRun && !options.resume {
		shardCount, err = command.client.GetShardCount(ctx)
		if err != nil {
			return checked, err
		}
	}
	checksum, shardSet := xxhash.New(), map[uint32]bool{}
	var store *client.Client
	if !options.isDryRun {
		store = command.client
	}
	err = transfer.ReadWrites(ctx, store, io.TeeReader(input, checksum), &options.ImportOptions, func(entries []recordfile.Entry) error {
		for index := range entries {
			checked.lastLine = entries[index].Line
			if len(shardSet) < int(shardCount) {
				shardSet[keyspace.LocateKey(entries[index].Key, shardCount)] = true
			}
		}
		checked.recordCount += int64(len(entries))
		onProgress(int64(len(entries)))
		return nil
	})
	if err != nil {
		return checked, fmt.Errorf("%w; nothing was written", err)
	} else if options.StartLine > checked.lastLine+1 {
		return checked, newUsageError("--start-line is %d, but the last record starts on line %d", options.StartLine, checked.lastLine)
	}
	checked.checksum, checked.shards = checksum.Sum64(), slices.Collect(maps.Keys(shardSet))
	return checked, nil
}

// beginImport sets options.undoPath, unless the credential cannot create an undo file.
func beginImport(ctx context.Context, command *dataCommand, path string, checked checkedInput, options *importFlags) (run operationRun, err error) {
	plan := operationPlan{content: transfer.NewUndoFile("", nil)}
	if options.undoPath != os.DevNull {
		plan, err = command.planOperation(ctx, fmt.Sprintf("import %q %s (checksum %016x)", path, options.FormatFlags(), checked.checksum))
	}
	plan.options.Shards = checked.shards
	if errors.Is(err, client.ErrPermissionDenied) && options.undoPath == "" {
		fmt.Fprintln(command.ErrOrStderr(), "rootdiff: the credential lacks the read right, so the starting roots are unknown and this import cannot be undone")
		return command.beginOperation(ctx, plan, os.DevNull)
	} else if err != nil {
		return run, err
	}
	plan.content.IsStream = options.IsStream
	run, err = command.beginOperation(ctx, plan, options.undoPath)
	options.undoPath = run.getUndoPath()
	return run, err
}

func runImport(ctx context.Context, command *dataCommand, path string, options *importFlags) (result transfer.ImportResult, err error) {
	if options.StartLine < 1 {
		return result, newUsageError("--start-line is %d, expected at least 1", options.StartLine)
	}
	file, err := openInput(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	isSeekable := info.Mode().IsRegular()
	options.IsStream = !isSeekable
	if options.resume && (path == "-" || !isSeekable) {
		return result, newUsageError("--resume needs a regular FILE; for a pipe, use --start-line")
	}
	if !options.isDryRun {
		if err := command.useBulkTimeout(ctx); err != nil {
			return result, err
		}
	}
	progress := newProgressBar(command.ErrOrStderr())
	defer progress.clear()
	var input io.Reader = file
	if isSeekable {
		input = unmodifiedFileReader{file, info, file}
	}
	var checked checkedInput
	if isSeekable || options.isDryRun {
		start, _ := file.Seek(0, io.SeekCurrent) // Standard input may be a file that is partly read.
		checked, err = checkImportInput(ctx, command, input, options, func(recordCount int64) {
			offset, _ := file.Seek(0, io.SeekCurrent)
			progress.addRecords("checking", recordCount, computeFraction(offset, info.Size()))
		})
		if err != nil || options.isDryRun {
			return transfer.ImportResult{RecordCount: checked.recordCount, NextLine: 1}, err
		}
		if _, err := file.Seek(start, io.SeekStart); err != nil {
			return result, err
		}
	}
	progress.clear()
	run, err := beginImport(ctx, command, path, checked, options)
	if err != nil {
		return result, err
	}
	var reportedCount int64
	options.OnProgress = func(result transfer.ImportResult) error {
		progress.addRecords("importing", result.RecordCount-reportedCount, computeFraction(result.NextLine-1, checked.lastLine))
		reportedCount = result.RecordCount
		return nil
	}
	monitoredContext, stopMonitor := run.recoveries.Monitor(ctx, command.client)
	defer stopMonitor()
	if options.resume {
		resumed := transfer.ResumedFile{Path: path, Checksum: checked.checksum, NewReader: func() io.Reader {
			return unmodifiedFileReader{file, info, io.NewSectionReader(file, 0, info.Size())}
		}}
		result, err = transfer.ResumeImport(monitoredContext, command.client, run.OperationRun, run.id, resumed, options.ImportOptions)
	} else {
		result, err = transfer.Import(monitoredContext, command.client, run.OperationRun, input, options.ImportOptions)
	}
	if err == nil && isSeekable && path != "-" {
		err = transfer.RemoveImportState(path)
	}
	err = run.finish(ctx, err)
	missing, isMissing := errors.AsType[*transfer.MissingLineError](err)
	switch {
	case err == nil || result.NextLine == 0:
		return result, err
	case isMissing:
		return result, apierror.New(apierror.ConditionFailed, "%v; nothing was written: import the whole input again, or remove the unwanted lines from it", missing)
	case errors.Is(err, transfer.ErrInexactCopy):
		return result, fmt.Errorf("%w; %d records are imported", err, result.RecordCount)
	case errors.Is(err, client.ErrConditionFailed):
		return result, fmt.Errorf("%w; another command has reverted or continued this import", err)
	case errors.Is(err, transfer.ErrRecovered):
		return result, fmt.Errorf("%w; import the whole input again", err)
	case errors.Is(err, errInputModified):
		return result, fmt.Errorf("%w; %d records of its earlier content are imported", err, result.RecordCount)
	case options.IsStream && result.HasFollowLines:
		return result, fmt.Errorf("%w; %d records are imported; each run of follow prints other lines, so import its whole output again", err, result.RecordCount)
	case options.resume:
		return result, fmt.Errorf("%w; the lines before %d are imported, run the command again to continue", err, result.NextLine)
	}
	advice := fmt.Sprintf("continue with --start-line %d", result.NextLine)
	if options.IsStream && run.undoOutput != nil && command.Flags().Changed("undo-file") {
		advice = "pass another --undo-file and " + advice
	}
	return result, fmt.Errorf("%w; %d records are imported, but if the cluster is replaced or restored, import the whole input again; otherwise %s",
		err, result.RecordCount, advice)
}
