package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func init() { addCommand(newExportCommand) }

type exportFlags struct {
	transfer.ExportOptions
	prefixes []string
	resume   bool
}

func newExportCommand(global *globalFlags) *cobra.Command {
	var options exportFlags
	command := &cobra.Command{
		Use: "export [FILE]", Short: "Write all records to a JSON Lines or CSV file",
		Long: "Write all records to FILE or standard output, by shard and then by key, each shard as of the start or --at.\n\n" +
			"The data is in FILE.partial until it is complete. With FILE and -o json, the summary lists each shard's\n" +
			"root for \"verify --roots\", and the cursor from which to follow it.",
		Example: "  rootdiff export all.jsonl -o json > roots.json\n  rootdiff export parcels.csv --prefix parcels/ --resume\n  rootdiff export | gzip > all.jsonl.gz",
		Args:    cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) (err error) {
			options.Prefixes, err = command.parseArguments(options.prefixes...)
			if err != nil {
				return err
			}
			if err := command.useBulkTimeout(ctx); err != nil {
				return err
			}
			return runExport(ctx, command, append(arguments, "-")[0], options)
		}),
	}
	addChoiceFlag(command, &options.Format, "format", "jsonl or csv (default: csv if FILE ends in .csv, else jsonl)", "jsonl", "csv")
	flags := command.Flags()
	flags.StringArrayVar(&options.prefixes, "prefix", nil, "only keys with this prefix; may be repeated")
	flags.UintVar(&options.RecordsPerSecond, "rate", 0, "maximum records per second; 0 means no limit")
	addTimeFlag(command, &options.At, "at", "export the state at this second")
	flags.BoolVar(&options.resume, "resume", false, "continue an interrupted export to FILE, if there is one")
	flags.BoolVar(&options.Overwrite, "force", false, "replace FILE if it exists")
	addHexFlag(command)
	return command
}

func runExport(ctx context.Context, command *dataCommand, path string, options exportFlags) error {
	if options.Format == "" {
		switch extension := strings.ToLower(filepath.Ext(path)); extension {
		case ".csv":
			options.Format = recordfile.CSV
		case ".tsv", ".xls", ".xlsx", ".gz", ".zst", ".xz", ".bz2", ".zip":
			return newUsageError("export writes uncompressed JSON Lines or CSV, not %s; name the file .jsonl or .csv, or pipe the output to a compressor", extension)
		default:
			options.Format = recordfile.JSONLines
		}
	}
	progressOutput := command.ErrOrStderr()
	if path == "-" && isTerminal(command.OutOrStdout()) {
		progressOutput = io.Discard
	}
	startedAt, progress := time.Now(), newProgressBar(progressOutput)
	var reportedCount int64
	options.OnProgress = func(current *transfer.ExportProgress) {
		progress.addRecords("exporting", current.RecordCount-reportedCount, computeFraction(int64(current.NextShard), int64(len(current.Shards))))
		reportedCount = current.RecordCount
	}
	defer progress.clear()
	if path == "-" {
		if options.resume {
			return newUsageError("--resume needs a FILE argument")
		}
		_, err := transfer.Export(ctx, command.client, command.unbuffered, options.ExportOptions)
		return err
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return newUsageError("%s is not a regular file; leave out FILE to write to standard output", path)
	} else if err == nil && !options.Overwrite {
		return newUsageError("%s exists; pass --force to replace it", path)
	}
	result, err := transfer.ExportFile(ctx, command.client, path, options.resume, options.ExportOptions)
	switch {
	case err != nil && result != nil && !errors.Is(err, client.ErrResnapshotRequired):
		return fmt.Errorf("%w; %d records are exported, continue with --resume", err, result.RecordCount)
	case err != nil:
		return err
	case command.isJSON():
		return writeJSON(command.stdout, map[string]any{"record_count": result.RecordCount, "file_bytes": result.FileBytes, "shard_count": len(result.Shards), "shards": result.Shards})
	}
	_, err = fmt.Fprintf(command.stdout, "exported %d records to %s in %s\n", result.RecordCount, path, formatElapsed(startedAt))
	return err
}
