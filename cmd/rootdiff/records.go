package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func init() {
	addCommand(newPutCommand)
	addCommand(newDeleteCommand)
	addCommand(newGetCommand)
	addCommand(newScanCommand)
}

type writeFlags struct {
	ifAbsent, ifPresent         bool
	ifValueHash, idempotencyKey string
}

func addWriteFlags(command *cobra.Command, write *writeFlags) {
	flags := command.Flags()
	flags.BoolVar(&write.ifAbsent, "if-absent", false, "fail unless the key is absent")
	flags.BoolVar(&write.ifPresent, "if-present", false, "fail unless the key exists")
	flags.StringVar(&write.ifValueHash, "if-value-hash", "", `fail unless the value has this hash (see "get -o json")`)
	flags.StringVar(&write.idempotencyKey, "idempotency-key", "", "a repeat with this key within 10 minutes returns the first result")
	addHexFlag(command)
}

func (f *writeFlags) parseOptions() (options []client.WriteOption, err error) {
	if f.ifAbsent {
		options = append(options, client.IfAbsent())
	}
	if f.ifPresent {
		options = append(options, client.IfPresent())
	}
	if f.ifValueHash != "" {
		valueHash, err := tree.ParseHash(f.ifValueHash)
		if err != nil {
			return nil, newUsageError("--if-value-hash: %v", err)
		}
		options = append(options, client.IfValueHash(valueHash))
	}
	if len(options) > 1 {
		return nil, newUsageError("expected at most one of --if-absent, --if-present and --if-value-hash")
	}
	return append(options, client.WithIdempotencyKey(f.idempotencyKey)), nil
}

func (c *dataCommand) printWriteResult(result client.WriteResult, err error) error {
	switch {
	case err != nil:
		return err
	case c.isJSON():
		c.writeLine(jsonform.AppendWriteResult(nil, result))
	case result.Changed:
		c.writeLine(fmt.Appendf(nil, "shard %d changed at %s", result.Shard, result.Position))
	default:
		c.writeLine(fmt.Appendf(nil, "shard %d unchanged at %s", result.Shard, result.Position))
	}
	return nil
}

func newPutCommand(global *globalFlags) *cobra.Command {
	var write writeFlags
	command := &cobra.Command{
		Use: "put KEY [VALUE]", Short: "Store a value, from the argument or standard input",
		Example: "  rootdiff put parcels/FW1 '{\"status\":\"received\"}'\n  rootdiff put labels/FW1 --if-absent < label.pdf",
		Args:    cobra.RangeArgs(1, 2),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			options, err := write.parseOptions()
			if err != nil {
				return err
			}
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			if len(parsed) == 1 {
				value, err := io.ReadAll(io.LimitReader(command.InOrStdin(), wire.MaxValueBytes+1))
				if err != nil {
					return err
				}
				if len(value) > wire.MaxValueBytes {
					return apierror.New(apierror.TooLarge, "standard input has at least %d bytes, limit is %d", len(value), wire.MaxValueBytes)
				}
				parsed = append(parsed, value)
			}
			return command.printWriteResult(command.client.Put(ctx, parsed[0], parsed[1], options...))
		}),
	}
	addWriteFlags(command, &write)
	return command
}

func newDeleteCommand(global *globalFlags) *cobra.Command {
	var write writeFlags
	command := &cobra.Command{
		Use: "del KEY", Aliases: []string{"delete"}, Short: "Delete a key",
		Example: "  rootdiff del parcels/FW1 --if-present",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			options, err := write.parseOptions()
			if err != nil {
				return err
			}
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			return command.printWriteResult(command.client.Delete(ctx, parsed[0], options...))
		}),
	}
	addWriteFlags(command, &write)
	return command
}

func newGetCommand(global *globalFlags) *cobra.Command {
	var isRaw, withProof bool
	command := &cobra.Command{
		Use: "get KEY", Short: "Read a value",
		Example: "  rootdiff get parcels/FW1\n  rootdiff get labels/FW1 --raw > label.pdf\n  rootdiff get parcels/FW1 --proof",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			key := parsed[0]
			if withProof {
				proven, err := command.client.GetWithProof(ctx, key)
				if err == nil {
					command.writeLine(jsonform.AppendProvenRecord(nil, key, &proven))
				}
				return err
			}
			record, err := command.client.Get(ctx, key)
			switch {
			case err != nil:
			case command.isJSON():
				object := jsonform.AppendRecord(nil, key, record.Value, false)
				command.writeLine(fmt.Appendf(object[:len(object)-1], `,"value_hash":"%s"}`, record.ValueHash))
			case isRaw:
				_, err = command.stdout.Write(record.Value)
			default:
				command.writeLine(command.appendText(nil, record.Value))
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isRaw, "raw", false, "write exactly the value's bytes")
	command.Flags().BoolVar(&withProof, "proof", false, "verify an inclusion or absence proof, and print it with its root as JSON")
	addHexFlag(command)
	return command
}

func newScanCommand(global *globalFlags) *cobra.Command {
	var options client.ScanOptions
	var prefix, afterKey string
	command := &cobra.Command{
		Use: "scan [PREFIX]", Short: "List records in key order",
		Example: "  rootdiff scan '{rotterdam}/' --limit 10\n  rootdiff scan parcels/ --keys-only -o json",
		Args:    cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			if len(arguments) == 1 {
				prefix = arguments[0]
			}
			parsed, err := command.parseArguments(prefix, afterKey)
			if err != nil {
				return err
			}
			options.Prefix, options.AfterKey = parsed[0], parsed[1]
			for record, err := range command.client.Scan(ctx, options) {
				switch {
				case err != nil:
					return err
				case command.isJSON():
					command.writeLine(jsonform.AppendRecord(command.getBuffer(), record.Key, record.Value, options.KeysOnly))
				case options.KeysOnly:
					command.writeLine(command.appendText(command.getBuffer(), record.Key))
				default:
					command.writeLine(command.appendText(append(command.appendText(command.getBuffer(), record.Key), '\t'), record.Value))
				}
			}
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&prefix, "prefix", "", "the same as the PREFIX argument")
	flags.StringVar(&afterKey, "after", "", "start after this key")
	flags.Uint64Var(&options.Limit, "limit", 0, "maximum number of records; 0 means all")
	flags.BoolVar(&options.KeysOnly, "keys-only", false, "leave out the values")
	addHexFlag(command)
	return command
}
