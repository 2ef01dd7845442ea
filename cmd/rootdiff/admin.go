package main

import (
	"bufio"
	"cmp"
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
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// dialAdmin returns a client of the first endpoint that answers, and a function that closes it.
func (g *globalFlags) dialAdmin() (rootdiffv1.AdminClient, func(), error) {
	connection, err := g.dialEndpoints()
	if err != nil {
		return nil, nil, err
	}
	return rootdiffv1.NewAdminClient(connection), func() { _ = connection.Close() }, nil
}

func (g *globalFlags) dialEndpoints() (*grpc.ClientConn, error) {
	config, err := g.loadClientConfig()
	if err != nil {
		return nil, err
	}
	var state resolver.State
	for _, endpoint := range config.Endpoints {
		if err := rpc.ValidateTokenAddress(endpoint, config.TLS != nil); err != nil && config.Token != "" {
			return nil, err
		}
		state.Addresses = append(state.Addresses, resolver.Address{Addr: endpoint, ServerName: endpoint})
	}
	endpoints := manual.NewBuilderWithScheme("endpoints")
	endpoints.InitialState(state)
	options := append(rpc.NewDialOptions(), grpc.WithResolvers(endpoints), grpc.WithChainUnaryInterceptor(placement.ReportUnknownOutcome))
	if config.TLS != nil {
		options = append(options, grpc.WithTransportCredentials(rpc.NewClientCredentials(config.TLS)))
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(rpc.NewTokenCredentials(config.Token)))
	}
	return grpc.NewClient("endpoints:///", options...)
}

// callAdmin makes an Admin call within --timeout. method is a method expression of rootdiffv1.AdminClient. A node
// that answers unavailable has changed nothing, so the call is repeated with the endpoints after the first.
func callAdmin[Request, Response any](ctx context.Context, global *globalFlags,
	method func(rootdiffv1.AdminClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (response Response, firstError error) {
	ctx, cancel := context.WithTimeout(ctx, global.timeout)
	defer cancel()
	endpoints, err := global.excludeForeignEndpoints(ctx)
	if err != nil {
		return response, err
	}
	remaining := *global
	for remaining.endpoints = endpoints; ; remaining.endpoints = remaining.endpoints[1:] {
		admin, closeAdmin, err := remaining.dialAdmin()
		if err != nil {
			return response, err
		}
		var server peer.Peer
		response, err = method(admin, ctx, request, grpc.Peer(&server))
		closeAdmin()
		if err == nil {
			return response, nil
		}
		failure := apierror.Convert(err)
		if failure.Code != apierror.Unavailable {
			return response, failure
		}
		firstError = cmp.Or[error](firstError, failure)
		// Without server.Addr, none of the remaining endpoints has accepted a connection.
		if server.Addr == nil || len(remaining.endpoints) <= 1 || ctx.Err() != nil {
			return response, firstError
		}
	}
}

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
// as numbers, enum values in lower case without their prefix, and a list of bytes as text, or under
// NAME_base64 if it is not UTF-8.
func convertMessage(message protoreflect.Message) map[string]any {
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		if !field.IsList() {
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
		return formatNodeState(rootdiffv1.NodeState(value.Enum()))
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
