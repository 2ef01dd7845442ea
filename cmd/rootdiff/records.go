package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
)

func init() {
	addCommand(newGetCommand)
	addCommand(newScanCommand)
}

func newGetCommand(global *globalFlags) *cobra.Command {
	var isRaw, withProof bool
	var atText string
	command := &cobra.Command{
		Use: "get KEY...", Short: "Read values",
		Long:    "Reads one value, or several records. Those are printed as by scan, in the order of the arguments; the exit code then says whether a key is absent.",
		Example: "  rootdiff get parcels/FW1\n  rootdiff get labels/FW1 --raw > label.pdf\n  rootdiff get parcels/FW1 --proof\n  rootdiff get parcels/FW1 --at 10m",
		Args:    cobra.MinimumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			if len(parsed) > 1 {
				if isRaw || withProof || atText != "" {
					return apierror.New(apierror.InvalidArgument, "--raw, --proof and --at take one key, actual %d", len(parsed))
				}
				return command.printRecords(ctx, parsed)
			}
			key := parsed[0]
			if withProof {
				proven, err := command.client.GetWithProof(ctx, key)
				if err == nil {
					command.writeLine(jsonform.AppendProvenRecord(nil, key, &proven))
				}
				return err
			}
			record, err := command.getRecord(ctx, key, atText)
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
	addTimeFlag(command, &atText, "at", "read the value at this second")
	command.MarkFlagsMutuallyExclusive("proof", "at")
	addHexFlag(command)
	return command
}

// printRecords returns not_found for the first absent key, after printing the others.
func (c *dataCommand) printRecords(ctx context.Context, keys [][]byte) error {
	records, err := c.client.GetMany(ctx, keys)
	for index := range records {
		record := &records[index]
		if !record.Found && err == nil {
			err = apierror.New(apierror.NotFound, "key %q does not exist", record.Key)
		}
		if c.isJSON() {
			c.writeLine(jsonform.AppendOptionalRecord(nil, record, true))
		} else if record.Found {
			c.writeLine(c.appendText(append(c.appendText(nil, record.Key), '\t'), record.Value))
		}
	}
	return err
}

// getRecord reads the latest value if atText is empty.
func (c *dataCommand) getRecord(ctx context.Context, key []byte, atText string) (client.Record, error) {
	at, err := c.parseTime(ctx, atText)
	switch {
	case err != nil:
		return client.Record{}, err
	case at.IsZero():
		return c.client.Get(ctx, key)
	}
	return c.client.GetAt(ctx, key, at)
}

func newScanCommand(global *globalFlags) *cobra.Command {
	var options client.ScanOptions
	var afterKey, atText string
	var isCounting bool
	command := &cobra.Command{
		Use: "scan [PREFIX]", Short: "List records in key order",
		Example: "  rootdiff scan '{rotterdam}/' --limit 10\n  rootdiff scan parcels/ --keys-only -o json\n  rootdiff scan scans/ --reverse --limit 20\n  rootdiff scan parcels/ --count",
		Args:    cobra.MaximumNArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			prefix, err := chooseArgument(command.Command, arguments, "prefix")
			if err != nil {
				return err
			}
			parsed, err := command.parseArguments(prefix, afterKey)
			if err != nil {
				return err
			}
			options.Prefix, options.AfterKey = parsed[0], parsed[1]
			if options.At, err = command.parseTime(ctx, atText); err != nil {
				return err
			}
			if isCounting {
				return command.printCount(ctx, options)
			}
			encoder := bulkencode.RecordEncoder{Write: command.writeChunk, AppendRecord: func(buffer, key, value []byte) []byte {
				switch {
				case command.isJSON():
					buffer = jsonform.AppendRecord(buffer, key, value, options.KeysOnly)
				case options.KeysOnly:
					buffer = command.appendText(buffer, key)
				default:
					buffer = command.appendText(append(command.appendText(buffer, key), '\t'), value)
				}
				return append(buffer, '\n')
			}}
			_, err = encoder.WriteRecords(command.client.Scan(ctx, options))
			return err
		}),
	}
	flags := command.Flags()
	flags.String("prefix", "", "the same as the PREFIX argument")
	flags.StringVar(&afterKey, "after", "", "start after this key, in the order of the scan")
	flags.BoolVar(&options.Reverse, "reverse", false, "list the keys in descending order")
	flags.BoolVar(&isCounting, "count", false, "print only the number of records")
	flags.Uint64Var(&options.Limit, "limit", 0, "maximum number of records; 0 means all")
	flags.BoolVar(&options.KeysOnly, "keys-only", false, "leave out the values")
	addTimeFlag(command, &atText, "at", "list the records at this second")
	addHexFlag(command)
	return command
}

func (c *dataCommand) printCount(ctx context.Context, options client.ScanOptions) error {
	recordCount, err := c.client.Count(ctx, options)
	switch {
	case err != nil:
	case c.isJSON():
		c.writeLine(jsonform.AppendCount(nil, recordCount))
	default:
		c.writeLine(strconv.AppendUint(nil, recordCount, 10))
	}
	return err
}

func (c *dataCommand) printKey(key []byte) {
	if c.isJSON() {
		c.writeLine(jsonform.AppendRecord(c.getBuffer(), key, nil, true))
	} else {
		c.writeLine(c.appendText(c.getBuffer(), key))
	}
}
