package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

const bulkTimeout = time.Minute

// dataCommand is the state of a command that uses the client.
type dataCommand struct {
	*cobra.Command
	*globalFlags
	client *client.Client
	stdout *bufio.Writer
	// unbuffered is the destination of stdout.
	unbuffered *interruptibleWriter
	isHex      bool
	// isOutputLong is true once a chunk has been large.
	isOutputLong bool
}

// newDataRunner returns a RunE function that gives run a client and buffered output.
func newDataRunner(global *globalFlags, run func(ctx context.Context, command *dataCommand, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if os.Getenv("GOGC") == "" {
			goheap.SetMinimumGrowth()
		}
		store, err := global.newClient()
		if err != nil {
			return err
		}
		outputContext, cancel := newOutputContext(command.Context())
		defer cancel()
		unbuffered := &interruptibleWriter{outputContext, command.OutOrStdout()}
		data := &dataCommand{Command: command, globalFlags: global, client: store, unbuffered: unbuffered, stdout: bufio.NewWriterSize(unbuffered, 256<<10)}
		defer func() { _ = data.client.Close() }()
		data.isHex, _ = command.Flags().GetBool("hex")
		err = run(command.Context(), data, arguments)
		if flushErr := data.stdout.Flush(); err == nil {
			return flushErr
		}
		return err
	}
}

// useBulkTimeout checks within --timeout that the cluster answers. Unless that flag is set, it then
// raises it to bulkTimeout, since a request of a bulk transfer waits behind many others.
func (c *dataCommand) useBulkTimeout(ctx context.Context) error {
	if _, err := c.client.GetShardCount(ctx); err != nil || c.Flags().Changed("timeout") {
		return err
	}
	c.timeout = bulkTimeout
	store, err := c.newClient()
	if err == nil {
		_ = c.client.Close()
		c.client = store
	}
	return err
}

func addHexFlag(command *cobra.Command) {
	command.Flags().Bool("hex", false, "keys, prefixes and values are hexadecimal in arguments and text output")
}

// parseArguments returns the bytes that command-line arguments stand for.
func (c *dataCommand) parseArguments(arguments ...string) ([][]byte, error) {
	parsed := make([][]byte, len(arguments))
	for index, argument := range arguments {
		parsed[index] = []byte(argument)
		if c.isHex {
			var err error
			parsed[index], err = hex.DecodeString(argument)
			if err != nil {
				return nil, newUsageError("%q is not hexadecimal, which --hex requires", argument)
			}
		}
	}
	return parsed, nil
}

// appendText appends data for a terminal.
func (c *dataCommand) appendText(buffer, data []byte) []byte {
	if c.isHex {
		return hex.AppendEncode(buffer, data)
	}
	if isPrintableASCII(data) && !bytes.HasPrefix(data, []byte(`"`)) {
		return append(buffer, data...)
	}
	return appendPrintable(buffer, string(data))
}

func isPrintableASCII(data []byte) bool {
	return !slices.ContainsFunc(data, func(character byte) bool { return character-' ' > '~'-' ' })
}

// appendPrintable appends text as it is if that is unambiguous and printable, else quoted.
func appendPrintable(buffer []byte, text string) []byte {
	if strings.HasPrefix(text, `"`) || !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.AppendQuote(buffer, text)
	}
	return append(buffer, text...)
}

// getBuffer returns an empty buffer to build the argument of writeLine in.
func (c *dataCommand) getBuffer() []byte { return c.stdout.AvailableBuffer() }

// writeLine buffers a line. A write error is permanent and reported by the next Flush.
func (c *dataCommand) writeLine(line []byte) { _, _ = c.stdout.Write(append(line, '\n')) }

// writeChunk writes and recycles a chunk of a long output without copying it.
func (c *dataCommand) writeChunk(chunk []byte) error {
	if err := c.stdout.Flush(); err != nil {
		return err
	}
	if !c.isOutputLong && len(chunk) > c.stdout.Size()/2 {
		c.isOutputLong = true
		enlargePipe(c.OutOrStdout())
	}
	_, err := c.unbuffered.Write(chunk)
	if err == nil {
		recycle.RecycleBuffer(chunk)
	}
	return err
}

// ignoreInterrupt makes a signal the normal end of an endless command.
func ignoreInterrupt(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
