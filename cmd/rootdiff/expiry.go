package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/deadline"
)

// "expiry add" samples up to this much of the first records under its prefix.
const (
	maxSampleRecords = 10_000
	maxSampleBytes   = 64 << 20
)

func init() { addCommand(newExpiryCommand) }

func newExpiryCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "expiry", Short: "Delete records at a time that they hold"},
		newExpiryAddCommand(global), newExpiryListCommand(global), newExpiryRemoveCommand(global))
}

func newExpiryAddCommand(global *globalFlags) *cobra.Command {
	rule := &rootdiffv1.ExpiryRule{}
	command := &cobra.Command{
		Use:   "add PREFIX --field NAME",
		Short: "Delete each record under a prefix once the time in a JSON field has passed",
		Long: "Delete each record under a prefix once the time in a top-level field of its JSON value has passed: RFC 3339, or Unix seconds.\n\n" +
			"A record stays if the field is missing, null or invalid, or over 5 years ago. The command samples the records, and asks for\n" +
			"confirmation if some are due already. Repeat it to change the rate, or to resume a rule that a jump of the clocks has suspended.",
		Example: "  rootdiff expiry add parcels/ --field expires_at\n  rootdiff expiry add scans/ --field until --rate 5000 --force",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			rule.Prefix = parsed[0]
			if err := deadline.ValidateRule(rule.Prefix, rule.Field); err != nil {
				return err
			}
			if rule.Rate == 0 {
				return newUsageError("--rate is 0, expected at least 1")
			}
			if isForced, _ := command.Flags().GetBool("force"); !isForced {
				if err := command.confirmRule(ctx, rule); err != nil {
					return err
				}
			}
			added, err := callAdmin(ctx, global, rootdiffv1.AdminClient.AddExpiryRule, &rootdiffv1.AddExpiryRuleRequest{Rule: rule})
			if err != nil {
				return err
			}
			return printResponse(command.Command, global, added, func(output io.Writer) {
				fmt.Fprintf(output, "Records under %q expire at the time in their field %q.\n", added.Prefix, added.Field)
			})
		}),
	}
	command.Flags().StringVar(&rule.Field, "field", "", "the top-level field that holds the time")
	command.Flags().Uint32Var(&rule.Rate, "rate", 30_000, "maximum deletes per second in the cluster")
	command.Flags().Bool("force", false, "do not sample the records and ask for confirmation")
	addHexFlag(command)
	return command
}

// confirmRule returns nil if no sampled record is due, or the user accepts that.
func (c *dataCommand) confirmRule(ctx context.Context, rule *rootdiffv1.ExpiryRule) error {
	counts, recordCount, err := c.sampleDeadlines(ctx, rule)
	switch {
	case errors.Is(err, client.ErrPermissionDenied):
		return confirmAction(c.Command, "The credential cannot read the records under %q, some of which may be due already.", rule.Prefix)
	case err != nil:
		return err
	case counts[deadline.Invalid] > 0:
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: %d of the first %d records will stay: their field %q is not RFC 3339 or Unix seconds, or is over 5 years ago\n",
			counts[deadline.Invalid], recordCount, rule.Field)
	case recordCount > 0 && counts[deadline.None] == recordCount:
		fmt.Fprintf(c.ErrOrStderr(), "rootdiff: none of the first %d records has the top-level field %q\n", recordCount, rule.Field)
	}
	if counts[deadline.Due] == 0 {
		return nil
	}
	return confirmAction(c.Command, "%d of the first %d records under %q are due, and will be deleted.", counts[deadline.Due], recordCount, rule.Prefix)
}

func (c *dataCommand) sampleDeadlines(ctx context.Context, rule *rootdiffv1.ExpiryRule) (counts map[deadline.Status]int, recordCount int, _ error) {
	now, err := c.client.GetTime(ctx)
	if err != nil {
		return nil, 0, err
	}
	counts, byteCount := map[deadline.Status]int{}, 0
	for record, err := range c.client.Scan(ctx, client.ScanOptions{Prefix: rule.Prefix, Limit: maxSampleRecords, ReuseBytes: true}) {
		if err != nil {
			return nil, 0, err
		}
		status, _ := deadline.Evaluate(record.Value, rule.Field, now)
		counts[status]++
		recordCount++
		if byteCount += len(record.Value); byteCount >= maxSampleBytes {
			break
		}
	}
	return counts, recordCount, nil
}

func newExpiryListCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Show each expiry rule and the progress of its sweep",
		Example: "  rootdiff expiry list\n  rootdiff expiry list -o json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ListExpiryRules, &rootdiffv1.ListExpiryRulesRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { printExpiryRules(output, response.Rules) })
		},
	}
}

func printExpiryRules(output io.Writer, statuses []*rootdiffv1.ExpiryStatus) {
	fmt.Fprintln(output, "PREFIX\tFIELD\tRATE\tSHARDS\tSUSPENDED\tEXPIRED\tINVALID\tPASS")
	for _, status := range statuses {
		fmt.Fprintf(output, "%s\t%s\t%d/s\t%d\t%d\t%d\t%d\t%s\n", appendPrintable(nil, string(status.Rule.GetPrefix())), appendPrintable(nil, status.Rule.GetField()),
			status.Rule.GetRate(), status.ShardCount, status.SuspendedShardCount, status.ExpiredCount, status.InvalidCount, formatMilliseconds(status.PassMs))
	}
	for _, status := range statuses {
		if status.SuspendedShardCount > 0 {
			fmt.Fprintf(output, "\nthe time has jumped ahead by over an hour, which has suspended the rule for %q: check the nodes' clocks, and repeat \"rootdiff expiry add\"\n",
				status.Rule.GetPrefix())
		}
	}
}

func newExpiryRemoveCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "remove PREFIX", Short: "Remove an expiry rule",
		Long:    "Remove an expiry rule, and wait until no node begins a delete under it. That takes 10 s if a node does not answer.",
		Example: "  rootdiff expiry remove parcels/",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			parsed, err := command.parseArguments(arguments...)
			if err != nil {
				return err
			}
			response, err := callAdmin(ctx, global, rootdiffv1.AdminClient.RemoveExpiryRule, &rootdiffv1.RemoveExpiryRuleRequest{Prefix: parsed[0]})
			if err != nil {
				return err
			}
			if !wait.Sleep(ctx, time.Duration(response.RemainingWaitMs)*time.Millisecond) {
				return ctx.Err()
			}
			return printResponse(command.Command, global, &rootdiffv1.RemoveExpiryRuleResponse{}, func(output io.Writer) {
				fmt.Fprintf(output, "Removed the expiry rule for %q.\n", parsed[0])
			})
		}),
	}
	addHexFlag(command)
	return command
}
