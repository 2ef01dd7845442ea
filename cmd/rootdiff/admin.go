package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
)

func addForceFlag(command *cobra.Command) {
	command.Flags().Bool("force", false, "do not ask for confirmation")
}

// confirmAction fails unless --force is set or the user answers yes.
func confirmAction(command *cobra.Command, format string, arguments ...any) error {
	if isForced, _ := command.Flags().GetBool("force"); isForced {
		return nil
	}
	warning := fmt.Sprintf(format, arguments...)
	if file, isFile := command.InOrStdin().(*os.File); isFile && !term.IsTerminal(int(file.Fd())) {
		return newUsageError("%s Standard input is not a terminal, so pass --force to continue", warning)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s Continue? [y/N] ", warning)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return fmt.Errorf("not confirmed; nothing was changed")
}

// pollUntil calls check every 250 ms until it is done or fails, for at most timeout. Once a check has
// succeeded, or at once with hasContact, it rides out unavailability, which moving the metadata leader causes.
func pollUntil(ctx context.Context, timeout time.Duration, hasContact bool, check func() (isDone bool, err error)) error {
	deadline := time.Now().Add(timeout)
	for ; ; hasContact = true {
		isDone, err := check()
		if isDone || !time.Now().Before(deadline) || err != nil && (!hasContact || !isTransient(err)) {
			return err
		}
		if !wait.Sleep(ctx, 250*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func isTransient(err error) bool {
	code := apierror.Convert(err).Code
	return code == apierror.Unavailable || code == apierror.OutcomeUnknown
}

// printResponse writes response as JSON, or else calls printText, whose tabs become aligned columns.
func printResponse(command *cobra.Command, global *globalFlags, response proto.Message, printText func(io.Writer)) error {
	if global.isJSON() {
		return writeJSON(command.OutOrStdout(), jsonform.ConvertMessage(response.ProtoReflect()))
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// formatMilliseconds rounds to a second, except below ten seconds.
func formatMilliseconds[Integer int64 | uint64](milliseconds Integer) string {
	duration := time.Duration(milliseconds) * time.Millisecond
	if duration.Abs() >= 10*time.Second {
		duration = duration.Round(time.Second)
	}
	return duration.String()
}

func formatClusterConfig(config *rootdiffv1.ClusterConfig) string {
	return fmt.Sprintf("%d shards, %d replicas, retention %s, repair grace %s",
		config.ShardCount, config.ReplicaCount, formatMilliseconds(config.RetentionMs), formatMilliseconds(config.RepairGraceMs))
}
