package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func init() { addCommand(newHistoryCommand) }

const timeUsage = "an RFC 3339 time, or a duration ago such as 10m"

// timeFlag holds a valid argument of client.Client.ParseTime. It refuses an empty one, which would mean the present.
type timeFlag struct{ text *string }

func (f timeFlag) String() string { return *f.text }
func (f timeFlag) Type() string   { return "TIME" }

func (f timeFlag) Set(text string) error {
	if _, _, err := wire.ParseTime(text); err != nil {
		return errors.New(apierror.Convert(err).Message)
	}
	*f.text = text
	return nil
}

func addTimeFlag(command *cobra.Command, text *string, name, usage string) {
	command.Flags().Var(timeFlag{text}, name, usage+": "+timeUsage)
}

// parseTime returns the zero time if a timeFlag is not set.
func (c *dataCommand) parseTime(ctx context.Context, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	return c.client.ParseTime(ctx, text)
}

// describeTime takes the zero time for the present.
func describeTime(at time.Time) string {
	if at.IsZero() {
		return "now"
	}
	return at.Format(time.RFC3339)
}

func newHistoryCommand(global *globalFlags) *cobra.Command {
	var sinceText string
	command := &cobra.Command{
		Use: "history KEY", Short: "List the retained versions of a key",
		Long: "List the versions of a key within the retention period as JSON Lines, oldest first.\n\n" +
			"A value from before that period comes first, without a time. A value that was replaced within a few milliseconds may be missing.",
		Example: "  rootdiff history parcels/FW1\n  rootdiff history parcels/FW1 --since 1h",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			since, err := command.parseTime(ctx, sinceText)
			if err != nil {
				return err
			}
			for version, err := range command.client.History(ctx, parsed[0], since) {
				if err != nil {
					return err
				}
				if _, err := command.stdout.Write(append(jsonform.AppendKeyVersion(command.getBuffer(), &version), '\n')); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	addTimeFlag(command, &sinceText, "since", "only the versions from this second on")
	addHexFlag(command)
	return command
}
