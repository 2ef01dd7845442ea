package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// measureTimeout bounds the reading of an oversized pipe, which serves only to report its size.
const measureTimeout = time.Second

func init() {
	addCommand(newPutCommand)
	addCommand(newDeleteCommand)
}

func newPutCommand(global *globalFlags) *cobra.Command {
	return makeWriteCommand(global, &cobra.Command{
		Use: "put KEY [VALUE]", Short: "Store a value, from the argument or standard input",
		Example: "  rootdiff put parcels/FW1 '{\"status\":\"received\"}'\n  rootdiff put labels/FW1 --if-absent < label.pdf",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.WriteOption) (client.WriteResult, error) {
		if len(arguments) == 1 {
			value, err := readValue(os.Stdin)
			if err != nil {
				return client.WriteResult{}, err
			}
			arguments = append(arguments, value)
		}
		return store.Put(ctx, arguments[0], arguments[1], options...)
	})
}

func newDeleteCommand(global *globalFlags) *cobra.Command {
	command := makeWriteCommand(global, &cobra.Command{
		Use: "del KEY | --prefix PREFIX", Aliases: []string{"delete"}, Short: "Delete a key, or every key with a prefix",
		Example: "  rootdiff del parcels/FW1 --if-present\n  rootdiff del --prefix scans/2026/ --rate 50000",
		Args:    cobra.MaximumNArgs(1), Annotations: map[string]string{explicitPrefixAnnotation: "true"},
	}, func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.WriteOption) (client.WriteResult, error) {
		return store.Delete(ctx, arguments[0], options...)
	})
	var flags rewriteFlags
	flags.addTo(command)
	prefix := command.Flags().String("prefix", "", "delete every key with this prefix, after a count and a confirmation")
	for _, name := range []string{"if-absent", "if-present", "if-value-hash", "idempotency-key"} {
		command.MarkFlagsMutuallyExclusive("prefix", name)
	}
	deleteKey := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) == 1 && flags.isDryRun:
			return newUsageError("--dry-run needs --prefix, not a KEY")
		case len(arguments) == 1 && flags.undoPath != "" && flags.undoPath != os.DevNull:
			return newUsageError("--undo-file needs --prefix, not a KEY")
		case len(arguments) == 1 && !command.Flags().Changed("prefix"):
			return deleteKey(command, arguments)
		case len(arguments) == 1 || !command.Flags().Changed("prefix"):
			return newUsageError("expected either a KEY or --prefix")
		}
		return newDataRunner(global, func(ctx context.Context, command *dataCommand, _ []string) error {
			return deletePrefix(ctx, command, *prefix, &flags)
		})(command, arguments)
	}
	return command
}

type writeFlags struct {
	ifAbsent, ifPresent bool
	ifValueHashes       []string
	idempotencyKey      string
}

// makeWriteCommand gives command the flags of a write, and makes it call write and print the result.
func makeWriteCommand(global *globalFlags, command *cobra.Command,
	write func(ctx context.Context, store *client.Client, arguments [][]byte, options []client.WriteOption) (client.WriteResult, error)) *cobra.Command {
	var values writeFlags
	flags := command.Flags()
	flags.BoolVar(&values.ifAbsent, "if-absent", false, "fail unless the key is absent")
	flags.BoolVar(&values.ifPresent, "if-present", false, "fail unless the key exists")
	flags.StringArrayVar(&values.ifValueHashes, "if-value-hash", nil, "fail unless the value has this `hash` (see \"get -o json\")")
	flags.StringVar(&values.idempotencyKey, "idempotency-key", "", "a repeat with this key within 10 minutes returns the first result")
	addHexFlag(command)
	command.RunE = newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
		options, err := values.parseOptions(flags.Changed)
		if err != nil {
			return err
		}
		parsed, err := command.parseArguments(arguments...)
		if err != nil {
			return err
		}
		result, err := write(ctx, command.client, parsed, options)
		switch {
		case err != nil:
		case command.isJSON():
			command.writeLine(jsonform.AppendWriteResult(nil, result))
		case result.Changed:
			command.writeLine(fmt.Appendf(nil, "shard %d changed at %s", result.Shard, result.Position))
		default:
			command.writeLine(fmt.Appendf(nil, "shard %d unchanged at %s", result.Shard, result.Position))
		}
		return err
	})
	return command
}

// parseOptions refuses a flag that is empty, false or repeated, as through an unset shell variable, since
// ignoring it would drop a condition.
func (f *writeFlags) parseOptions(isSet func(flagName string) bool) (options []client.WriteOption, err error) {
	if isSet("if-absent") != f.ifAbsent || isSet("if-present") != f.ifPresent {
		return nil, newUsageError("--if-absent or --if-present is false; omit the flag for no condition")
	}
	if f.ifAbsent {
		options = append(options, client.IfAbsent())
	}
	if f.ifPresent {
		options = append(options, client.IfPresent())
	}
	for _, text := range f.ifValueHashes {
		valueHash, err := tree.ParseHash(text)
		if err != nil {
			return nil, newUsageError("--if-value-hash: %v", err)
		}
		options = append(options, client.IfValueHash(valueHash))
	}
	if len(options) > 1 {
		return nil, newUsageError("expected at most one of --if-absent, --if-present and --if-value-hash")
	}
	if isSet("idempotency-key") && f.idempotencyKey == "" {
		return nil, newUsageError("--idempotency-key is empty")
	}
	return append(options, client.WithIdempotencyKey(f.idempotencyKey)), nil
}

// readValue returns the content of input, or too_large with its size.
func readValue(input *os.File) ([]byte, error) {
	const subject = "value size in bytes"
	if isTerminal(input) {
		return nil, newUsageError("expected a VALUE argument, or a file or pipe on standard input")
	}
	value, err := io.ReadAll(io.LimitReader(input, wire.MaxValueBytes+1))
	if err != nil || len(value) <= wire.MaxValueBytes {
		return value, err
	}
	if info, err := input.Stat(); err == nil && info.Mode().IsRegular() {
		offset, _ := input.Seek(0, io.SeekCurrent)
		return nil, wire.CheckSize(subject, len(value)+int(max(info.Size()-offset, 0)), wire.MaxValueBytes)
	}
	remainingBytes := make(chan int64, 1)
	go func() {
		byteCount, _ := io.Copy(io.Discard, input)
		remainingBytes <- byteCount
	}()
	select {
	case byteCount := <-remainingBytes:
		return nil, wire.CheckSize(subject, len(value)+int(byteCount), wire.MaxValueBytes)
	case <-time.After(measureTimeout):
		return nil, apierror.New(apierror.TooLarge, "standard input exceeds the limit of %d bytes for a value, and did not end within %s", wire.MaxValueBytes, measureTimeout)
	}
}
