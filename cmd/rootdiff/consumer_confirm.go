package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxPendingCursorCount bounds one confirmation, and the cursors that are read ahead of it.
	maxPendingCursorCount = 1024
	// maxConfirmedLineBytes covers a change line, in case the reader passes those on too.
	maxConfirmedLineBytes = 16 << 20
)

func newConsumerConfirmCommand(global *globalFlags) *cobra.Command {
	var prefixes []string
	command := &cobra.Command{
		Use:   "confirm GROUP",
		Short: `Store the cursors that the reader of "follow --group --defer-confirmation" has finished`,
		Long: "Read cursor lines of \"follow --group --defer-confirmation\", or only their cursors, from standard input, and store them as they arrive.\n\n" +
			"Pass a line on only once the effects of its batch are durable. It also confirms the shard's earlier batches. Change lines are ignored.",
		Example: "  rootdiff follow --group mail --member a --defer-confirmation | ./send-mail | rootdiff consumer confirm mail",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) (err error) {
			confirmation := client.Confirmation{Group: arguments[0]}
			confirmation.Prefixes, err = command.parseArguments(prefixes...)
			if err != nil {
				return err
			}
			return ignoreInterrupt(ctx, command.confirmInput(ctx, confirmation))
		}),
	}
	command.Flags().StringArrayVar(&prefixes, "prefix", nil, "the prefixes of the group; may be repeated")
	addHexFlag(command)
	return command
}

// confirmInput confirms the cursors of standard input until that ends, or has a line that is neither a cursor nor a change.
func (c *dataCommand) confirmInput(ctx context.Context, confirmation client.Confirmation) error {
	cursors, inputEnded := make(chan client.Cursor, maxPendingCursorCount), make(chan struct{})
	var inputError error
	go func() {
		inputError = readConfirmedCursors(c.InOrStdin(), cursors)
		close(inputEnded)
		close(cursors)
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case cursor, isOpen := <-cursors:
			if !isOpen {
				return inputError
			}
			confirmation.Cursors = append(confirmation.Cursors[:0], cursor)
		}
		for range len(cursors) {
			confirmation.Cursors = append(confirmation.Cursors, <-cursors)
		}
		if err := c.sendConfirmation(ctx, confirmation, inputEnded); err != nil {
			return err
		}
	}
}

// sendConfirmation outlasts an outage, as follow does, unless the input has ended.
func (c *dataCommand) sendConfirmation(ctx context.Context, confirmation client.Confirmation, inputEnded <-chan struct{}) error {
	for attempt := 1; ; attempt++ {
		err := c.client.ConfirmCursors(ctx, confirmation)
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		select {
		case <-inputEnded:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait.GetBackoff(attempt, 50*time.Millisecond, time.Second)):
			fmt.Fprintf(c.ErrOrStderr(), "rootdiff: retrying the confirmation: %v\n", err)
		}
	}
}

func readConfirmedCursors(input io.Reader, cursors chan<- client.Cursor) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxConfirmedLineBytes)
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		text := bytes.TrimSpace(lines.Bytes())
		var line struct{ Kind, Cursor string }
		if json.Unmarshal(text, &line) != nil {
			line.Cursor = string(text)
		}
		if len(text) == 0 || line.Kind != "" {
			continue
		}
		if _, err := wire.ParseReceipt(line.Cursor); err != nil {
			return newUsageError(`line %d is %.60q, expected a cursor line of "follow --group --defer-confirmation", or its cursor`, lineNumber, text)
		}
		cursors <- client.Cursor(line.Cursor)
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return newUsageError("line %d exceeds %d bytes, expected a cursor line", lineNumber, maxConfirmedLineBytes)
	}
	return lines.Err()
}
