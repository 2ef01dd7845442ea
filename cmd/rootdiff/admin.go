package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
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
		return writeJSON(command.OutOrStdout(), convertMessage(response.ProtoReflect()))
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// convertMessage returns the JSON form of an Admin message. Unlike protojson it writes 64-bit integers
// as numbers, enum values in lower case without their prefix, and bytes as text, or under
// NAME_base64 if they are not UTF-8.
func convertMessage(message protoreflect.Message) map[string]any {
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		if !field.IsList() && field.Kind() == protoreflect.BytesKind && !utf8.Valid(message.Get(field).Bytes()) {
			object[name+"_base64"] = message.Get(field).Bytes()
			continue
		} else if !field.IsList() {
			object[name] = convertValue(field, message.Get(field))
			continue
		}
		list := message.Get(field).List()
		values, isBinary := make([]any, list.Len()), false
		for index := range values {
			values[index] = convertValue(field, list.Get(index))
			isBinary = isBinary || field.Kind() == protoreflect.BytesKind && !utf8.Valid(list.Get(index).Bytes())
		}
		if isBinary {
			name += "_base64"
			for index := range values {
				values[index] = base64.StdEncoding.EncodeToString(list.Get(index).Bytes())
			}
		}
		object[name] = values
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message())
	case protoreflect.BytesKind:
		return string(value.Bytes())
	case protoreflect.EnumKind:
		// The name of the zero value is the common prefix and UNSPECIFIED.
		values := field.Enum().Values()
		if named := values.ByNumber(value.Enum()); named != nil {
			return strings.ToLower(strings.TrimPrefix(string(named.Name()), strings.TrimSuffix(string(values.Get(0).Name()), "UNSPECIFIED")))
		}
	}
	return value.Interface()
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
