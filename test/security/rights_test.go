package security

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	_ "github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb" // It registers the peer services' descriptors.
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The limited tokens have allowedPrefix, which sorts between the other keys.
const (
	allowedPrefix = "parcel/"
	allowedKey    = "parcel/1"
	otherPrefix   = "staff/"
	otherKey      = "staff/1"
)

// The names of the credentials that may make a request, by what it does.
var (
	administrators   = []string{"admin", "certificate"}
	readersOfAll     = []string{"read", "read-write", "certificate"}
	readers          = append([]string{"limited-read", "limited-read-write"}, readersOfAll...)
	writersOfAll     = []string{"write", "read-write", "certificate"}
	writers          = append([]string{"limited-write", "limited-read-write"}, writersOfAll...)
	checkersOfAll    = []string{"read-write", "certificate"}
	checkers         = append([]string{"limited-read-write"}, checkersOfAll...)
	anyAuthenticated = slices.Concat(administrators, readers, writers)
)

// scope is a key and a prefix, and who may use them.
type scope struct {
	key, prefix                string
	readers, writers, checkers []string
}

var scopes = []scope{
	{allowedKey, allowedPrefix, readers, writers, checkers},
	{otherKey, otherPrefix, readersOfAll, writersOfAll, checkersOfAll},
	{"parcel", "parcel", readersOfAll, writersOfAll, checkersOfAll},
	{"billing/1", "", readersOfAll, writersOfAll, checkersOfAll},
}

type rightsFixture struct {
	*cluster
	credentials map[string]credential
	clusterID   string
	// cursorsByPrefix holds a cursor from a diff with each scope's prefix.
	cursorsByPrefix map[string]string
}

func TestRights(t *testing.T) {
	t.Parallel()
	f := &rightsFixture{cluster: startCluster(t), cursorsByPrefix: map[string]string{}}
	f.credentials = map[string]credential{
		"certificate": f.admin, "admin": f.createToken(t, "admin", "admin"), "none": f.anonymous, "unknown": {f.anonymous.files, "no-such-token"},
		"revoked": f.createToken(t, "revoked", "read,write,admin"),
	}
	f.runAsAdmin(t, "token", "revoke", "revoked", "--force")
	for _, name := range []string{"read", "write", "read-write"} {
		rights := strings.ReplaceAll(name, "-", ",")
		f.credentials[name], f.credentials["limited-"+name] = f.createToken(t, name, rights), f.createToken(t, "limited-"+name, rights, allowedPrefix)
	}
	for _, n := range f.nodes {
		n.waitForPath(t, f.credentials["limited-read-write"], "/metrics") // It is the newest token.
	}
	store := f.nodes[0].newClient(t, f.admin)
	topology, err := store.GetTopology(newContext(t))
	require.NoError(t, err)
	f.clusterID = hex.EncodeToString(topology.ClusterId)
	for _, s := range scopes {
		_, err := store.Put(newContext(t), []byte(s.key), []byte("value"))
		require.NoError(t, err)
		options := client.DiffOptions{Prefixes: [][]byte{[]byte(s.prefix)}}
		require.NoError(t, store.Diff(newContext(t), options, func(page client.Page) error {
			f.cursorsByPrefix[s.prefix] = string(page.Cursor)
			return nil
		}))
	}
	t.Run("GRPC", f.testGRPC)
	t.Run("HTTP", f.testHTTP)
	t.Run("RefusedWritesChangeNothing", f.testRefusedWrites)
	t.Run("LimitedDiffsNameNoOtherKey", f.testLimitedDiffs)
	t.Run("RevocationEndsStreams", f.testRevocation)
	t.Run("RevocationDuringWrites", f.testRevocationDuringWrites)
	t.Run("CommandLine", f.testCommandLine)
}

// checkAccess makes a request with every credential. Those in allowed must get one of
// acceptedCodes or succeed, and all others must be refused.
func (f *rightsFixture) checkAccess(t *testing.T, description string, allowed []string, acceptedCodes []apierror.Code, send func(name string) error) {
	t.Helper()
	for name := range f.credentials {
		expected := []apierror.Code{apierror.PermissionDenied}
		if slices.Contains(allowed, name) {
			expected = append([]apierror.Code{""}, acceptedCodes...)
		} else if !slices.Contains(anyAuthenticated, name) {
			expected = []apierror.Code{apierror.Unauthenticated}
		}
		err := send(name)
		// A node that has briefly lost the metadata leader asks for a retry. That never counts as an answer.
		for deadline := time.Now().Add(waitTimeout); getCode(err) == apierror.Unavailable && time.Now().Before(deadline); err = send(name) {
			time.Sleep(pollInterval)
		}
		assert.Contains(t, expected, getCode(err), "%s with credential %q: %v", description, name, err)
	}
}

type grpcCase struct {
	method  string
	request proto.Message
	allowed []string
}

func newShardWrite(operations ...wire.Operation) *v1.Requests {
	return &v1.Requests{Writes: wire.AppendShardWrite(nil, &wire.ShardWrite{ID: 1, Command: wire.Command{Sequence: 1, Transactions: wire.AppendTransaction(nil, 0, operations)}})}
}

// newPushRequest has no shard, so a node that accepts the request answers with a heartbeat.
func newPushRequest(prefixes [][]byte) *v1.PushRequests {
	return &v1.PushRequests{Subscriptions: []*v1.PushSubscription{{Id: 1, Prefixes: prefixes}}}
}

func (f *rightsFixture) listGRPCCases() []grpcCase {
	const absentNodeID = 999
	cases := []grpcCase{
		{v1.Store_ListShards_FullMethodName, &v1.ListShardsRequest{}, readers},
		{v1.Store_ListShards_FullMethodName, &v1.ListShardsRequest{At: "1s"}, readers},
		{v1.Store_Locate_FullMethodName, &v1.LocateRequest{Key: []byte(otherKey)}, readers},
		{v1.Store_Watch_FullMethodName, &v1.WatchRequest{}, readers},
		{v1.Store_Diff_FullMethodName, &v1.DiffRequest{}, readersOfAll},
		{v1.Store_Diff_FullMethodName, &v1.DiffRequest{From: f.cursorsByPrefix[""]}, readersOfAll},
		{v1.Store_Follow_FullMethodName, &v1.FollowRequest{}, readersOfAll},
		{v1.Store_Poll_FullMethodName, &v1.PollRequest{}, readersOfAll},
		{v1.Discovery_IdentifyCluster_FullMethodName, &v1.IdentifyClusterRequest{}, anyAuthenticated},
		{v1.Replica_GetTopology_FullMethodName, &v1.GetTopologyRequest{}, anyAuthenticated},
		{v1.Replica_WatchFrames_FullMethodName, &v1.WatchFramesRequest{}, readers},
		{v1.Push_PushChanges_FullMethodName, newPushRequest(nil), readersOfAll},
		{v1.Replica_ReportConsumer_FullMethodName, &v1.ConsumerReport{Name: "billing", Instance: "1", Prefixes: [][]byte{[]byte(allowedPrefix)}}, readers},
		{v1.Replica_ReopenSlot_FullMethodName, &v1.ReopenSlotRequest{}, readers},
		{v1.Replica_Exchange_FullMethodName, &v1.Requests{Roots: []*v1.RootRead{{Id: 1}}}, readers},
		{v1.Replica_Exchange_FullMethodName, &v1.Requests{Pages: []*v1.PageRead{{Id: 1}}}, readersOfAll},
		{v1.Replica_ReportConsumer_FullMethodName, &v1.ConsumerReport{Name: "billing", Shards: []uint32{0}, Generations: []uint64{1}}, readersOfAll},
		{v1.Groups_RenewMembership_FullMethodName, &v1.GroupHeartbeat{Group: "billing", Member: "1"}, readersOfAll},
		{v1.Groups_ConfirmCursors_FullMethodName, &v1.ConfirmCursorsRequest{Group: "billing"}, readersOfAll},
		{v1.Groups_RecordRestore_FullMethodName, &v1.RecordRestoreRequest{}, administrators},
		{v1.Admin_Init_FullMethodName, &v1.InitRequest{Config: &v1.ClusterConfig{}}, administrators},
		{v1.Admin_Status_FullMethodName, &v1.StatusRequest{}, administrators},
		{v1.Admin_ListNodes_FullMethodName, &v1.ListNodesRequest{}, administrators},
		{v1.Admin_Drain_FullMethodName, &v1.DrainRequest{NodeId: absentNodeID}, administrators},
		{v1.Admin_Remove_FullMethodName, &v1.RemoveRequest{NodeId: absentNodeID}, administrators},
		{v1.Admin_SafeToStop_FullMethodName, &v1.SafeToStopRequest{NodeIds: []uint32{1}}, administrators},
		{v1.Admin_ConfirmDisk_FullMethodName, &v1.ConfirmDiskRequest{NodeId: absentNodeID}, administrators},
		{v1.Admin_Recover_FullMethodName, &v1.RecoverRequest{LostNodeIds: []uint32{absentNodeID}, IsDryRun: true}, administrators},
		{v1.Admin_ConfirmMetadata_FullMethodName, &v1.ConfirmMetadataRequest{}, administrators},
		{v1.Admin_SwitchOver_FullMethodName, &v1.SwitchOverRequest{Site: "default"}, administrators},
		{v1.Admin_SetConfig_FullMethodName, &v1.SetConfigRequest{RepairGraceMs: 120_000}, administrators},
		{v1.Admin_ListConsumers_FullMethodName, &v1.ListConsumersRequest{}, administrators},
		{v1.Admin_RemoveConsumer_FullMethodName, &v1.RemoveConsumerRequest{Name: "absent"}, administrators},
		{v1.Admin_SeekConsumer_FullMethodName, &v1.SeekConsumerRequest{Name: "absent", ToStart: true}, administrators},
		{v1.Admin_AddExpiryRule_FullMethodName, &v1.AddExpiryRuleRequest{Rule: &v1.ExpiryRule{Prefix: []byte("absent/"), Field: "until"}}, administrators},
		{v1.Admin_ListExpiryRules_FullMethodName, &v1.ListExpiryRulesRequest{}, administrators},
		{v1.Admin_RemoveExpiryRule_FullMethodName, &v1.RemoveExpiryRuleRequest{Prefix: []byte("absent/")}, administrators},
		{v1.Admin_HoldConsumer_FullMethodName, &v1.HoldConsumerRequest{Name: "absent", LimitMs: 1e9}, administrators},
		{v1.Admin_ReleaseConsumer_FullMethodName, &v1.ReleaseConsumerRequest{Name: "absent"}, administrators},
		{v1.Admin_CreateToken_FullMethodName, &v1.CreateTokenRequest{Name: "created", Rights: []string{"read"}}, administrators},
		{v1.Admin_SetToken_FullMethodName, &v1.SetTokenRequest{Name: "created", WriteRate: new(uint64(1))}, administrators},
		{v1.Admin_ListTokens_FullMethodName, &v1.ListTokensRequest{}, administrators},
		{v1.Admin_RevokeToken_FullMethodName, &v1.RevokeTokenRequest{Name: "created"}, administrators},
		{v1.Admin_CheckRevocation_FullMethodName, &v1.CheckRevocationRequest{}, administrators},
		{v1.Traffic_ListTopKeys_FullMethodName, &v1.ListTopRequest{}, []string{"certificate"}},
		{v1.Traffic_ListTopTokens_FullMethodName, &v1.ListTopRequest{}, administrators},
	}
	// The batches and filters start with something that the limited tokens may use.
	ownPut, ownOperation := &v1.Operation{Kind: v1.Operation_KIND_PUT, Key: []byte("parcel/2")}, wire.Operation{Kind: wire.OperationPut, Key: []byte("parcel/2")}
	for _, s := range scopes {
		key, filter, ownFilter := []byte(s.key), [][]byte{[]byte(allowedPrefix), []byte(s.prefix)}, [][]byte{[]byte(allowedPrefix)}
		isPresent := &v1.Condition{Kind: &v1.Condition_Present{Present: true}}
		cases = append(cases, []grpcCase{
			{v1.Store_Delete_FullMethodName, &v1.DeleteRequest{Key: key}, s.writers},
			{v1.Store_Batch_FullMethodName, &v1.BatchRequest{Operations: []*v1.Operation{ownPut, {Kind: v1.Operation_KIND_DELETE, Key: key}}}, s.writers},
			{v1.Store_Batch_FullMethodName, &v1.BatchRequest{Operations: []*v1.Operation{ownPut, {Kind: v1.Operation_KIND_CHECK, Key: key, Condition: isPresent}}}, s.checkers},
			{v1.Store_Put_FullMethodName, &v1.PutRequest{Key: key}, s.writers},
			{v1.Store_WriteMany_FullMethodName, &v1.WriteManyRequest{Writes: []*v1.BatchRequest{{Operations: []*v1.Operation{ownPut}},
				{Operations: []*v1.Operation{{Kind: v1.Operation_KIND_PUT, Key: key}}}}}, s.writers},
			{v1.Store_GetMany_FullMethodName, &v1.GetManyRequest{Keys: [][]byte{ownPut.Key, key}}, s.readers},
			{v1.Store_Scan_FullMethodName, &v1.ScanRequest{Prefix: []byte(s.prefix), Count: true}, s.readers},
			{v1.Store_Get_FullMethodName, &v1.GetRequest{Key: key}, s.readers},
			{v1.Store_Get_FullMethodName, &v1.GetRequest{Key: key, WithProof: true}, readersOfAll},
			{v1.Store_Get_FullMethodName, &v1.GetRequest{Key: key, At: "1s"}, s.readers},
			{v1.Store_History_FullMethodName, &v1.HistoryRequest{Key: key}, s.readers},
			{v1.Store_Scan_FullMethodName, &v1.ScanRequest{Prefix: []byte(s.prefix), At: "1s"}, s.readers},
			{v1.Store_Scan_FullMethodName, &v1.ScanRequest{Prefix: []byte(s.prefix), AfterKey: []byte("a")}, s.readers},
			{v1.Store_Diff_FullMethodName, &v1.DiffRequest{Prefixes: filter}, s.readers},
			{v1.Store_Follow_FullMethodName, &v1.FollowRequest{Prefixes: filter}, s.readers},
			{v1.Store_Poll_FullMethodName, &v1.PollRequest{Follow: &v1.FollowRequest{Prefixes: filter}}, s.readers},
			{v1.Push_PushChanges_FullMethodName, newPushRequest(filter), s.readers},
			{v1.Store_ReadRanges_FullMethodName, &v1.ReadRangesRequest{Prefixes: filter, Ranges: []*v1.KeyRange{{}}, HashRatio: 1}, s.readers},
			{v1.Groups_RenewMembership_FullMethodName, &v1.GroupHeartbeat{Group: "billing", Prefixes: filter, Member: "1"}, s.readers},
			{v1.Groups_ConfirmCursors_FullMethodName, &v1.ConfirmCursorsRequest{Group: "billing", Prefixes: filter}, s.readers},
			{v1.Replica_Exchange_FullMethodName, newShardWrite(ownOperation, wire.Operation{Kind: wire.OperationPut, Key: key}), s.writers},
			{v1.Replica_Exchange_FullMethodName, newShardWrite(ownOperation, wire.Operation{Kind: wire.OperationCheck, Key: key, Condition: wire.ConditionPresent}), s.checkers},
			{v1.Replica_Exchange_FullMethodName, &v1.Requests{Reads: []*v1.KeyRead{{Id: 1, Key: key}}}, s.readers},
			{v1.Replica_Exchange_FullMethodName, &v1.Requests{Reads: []*v1.KeyRead{{Id: 1, Key: key, WithProof: true}}}, readersOfAll},
			{v1.Replica_Exchange_FullMethodName, &v1.Requests{Pages: []*v1.PageRead{{Id: 1, Prefixes: keyspace.NormalizePrefixes(filter)}}}, s.readers},
		}...)
		if s.prefix == allowedPrefix || s.prefix == "parcel" {
			cursor := f.cursorsByPrefix[s.prefix]
			cases = append(cases,
				grpcCase{v1.Store_Diff_FullMethodName, &v1.DiffRequest{From: cursor, Prefixes: ownFilter}, s.readers},
				grpcCase{v1.Store_Follow_FullMethodName, &v1.FollowRequest{Cursors: []string{cursor}, Prefixes: ownFilter}, s.readers})
		}
	}
	return append(cases, listOperationCases()...)
}

// listMethods returns every method of the services that the node reports, except gRPC's own.
func listMethods(t *testing.T, connection *grpc.ClientConn) map[string]protoreflect.MethodDescriptor {
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(newContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	methods := map[string]protoreflect.MethodDescriptor{}
	for _, service := range response.GetListServicesResponse().GetService() {
		if strings.HasPrefix(service.Name, "grpc.") {
			continue
		}
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.Name))
		require.NoError(t, err)
		list := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range list.Len() {
			methods[fmt.Sprintf("/%s/%s", service.Name, list.Get(index).Name())] = list.Get(index)
		}
	}
	return methods
}

func newMessage(t *testing.T, descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	require.NoError(t, err)
	return messageType.New().Interface()
}

// openStream calls a method of any kind, and leaves the sending side of a client stream open.
func (f *rightsFixture) openStream(ctx context.Context, connection *grpc.ClientConn, method string, request proto.Message) (grpc.ClientStream, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, wire.ClusterIDHeader, f.clusterID)
	description := &grpc.StreamDesc{ServerStreams: true, ClientStreams: method == v1.Replica_Exchange_FullMethodName || method == v1.Push_PushChanges_FullMethodName}
	stream, err := connection.NewStream(ctx, description, method)
	if err != nil {
		return nil, err
	}
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) { // After io.EOF, RecvMsg has the status.
		return nil, err
	}
	return stream, nil
}

// callGRPC returns the error of the call, or of the first result that it receives into response.
func (f *rightsFixture) callGRPC(t *testing.T, connection *grpc.ClientConn, method string, request, response proto.Message) error {
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	stream, err := f.openStream(ctx, connection, method, request)
	for err == nil {
		err = stream.RecvMsg(response)
		responses, isExchange := response.(*v1.Responses)
		if result, isOperation := response.(*v1.OperationResponse); isOperation && err == nil {
			return listErrors([]*v1.OperationResponse{result})[0]
		}
		if batch, isBatch := response.(*v1.OperationBatchResponse); isBatch && err == nil {
			return listErrors(batch.Responses)[0]
		}
		if many, isMany := response.(*v1.WriteManyResponse); isMany && err == nil && many.Results[1].Code != "" {
			return apierror.Code(many.Results[1].Code)
		}
		if !isExchange {
			break
		}
		answers, err := wire.DecodeWriteAnswers(nil, responses.Writes)
		if err != nil {
			return err
		} else if len(answers) > 0 && answers[0].Error != nil {
			return apierror.FromProto(answers[0].Error)
		} else if len(answers) > 0 {
			return nil
		}
		if failures := slices.Concat(listErrors(responses.Reads), listErrors(responses.Roots), listErrors(responses.Pages)); len(failures) > 0 {
			return failures[0]
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// listErrors returns one error, possibly nil, per result.
func listErrors[Result interface{ GetError() *v1.Error }](results []Result) []error {
	failures := make([]error, len(results))
	for index, result := range results {
		if message := result.GetError(); message != nil {
			failures[index] = apierror.FromProto(message)
		}
	}
	return failures
}

func (f *rightsFixture) testGRPC(t *testing.T) {
	connections := map[string]*grpc.ClientConn{}
	for name, sender := range f.credentials {
		connections[name] = f.nodes[1].dial(t, sender)
	}
	methods, cases := listMethods(t, connections["certificate"]), f.listGRPCCases()
	for _, c := range cases {
		if name, isGroupCall := strings.CutPrefix(c.method, "/"+v1.Groups_ServiceDesc.ServiceName); isGroupCall {
			cases = append(cases, grpcCase{"/" + v1.RoutedGroups_ServiceDesc.ServiceName + name, c.request, c.allowed})
		}
	}
	peerMethodCount := 0
	for method, descriptor := range methods {
		if strings.HasPrefix(method, "/rootdiff.peer.") {
			cases = append(cases, grpcCase{method, newMessage(t, descriptor.Input()), nil})
			peerMethodCount++
		}
		assert.True(t, slices.ContainsFunc(cases, func(c grpcCase) bool { return c.method == method }), "%s has no test case", method)
	}
	require.NotZero(t, peerMethodCount)
	// Four kinds of request, sent_at_us, and cancelled_ids, which affects only the reads of its own stream.
	require.Equal(t, 6, (&v1.Requests{}).ProtoReflect().Descriptor().Fields().Len(), "a new kind of Exchange request needs a test case")

	// These refusals follow the authorization.
	acceptedCodes := []apierror.Code{apierror.NotFound, apierror.ConditionFailed, apierror.NotLeader, apierror.SessionExpired}
	for _, c := range cases {
		f.checkAccess(t, fmt.Sprintf("%s {%v}", c.method, c.request), c.allowed, acceptedCodes, func(name string) error {
			return f.callGRPC(t, connections[name], c.method, c.request, newMessage(t, methods[c.method].Output()))
		})
	}

	_, err := grpc_health_v1.NewHealthClient(connections["none"]).Check(newContext(t), &grpc_health_v1.HealthCheckRequest{})
	assert.NoError(t, err)
	// The refusal does not wait for the request message.
	stream, err := connections["none"].NewStream(newContext(t), &grpc.StreamDesc{ClientStreams: true}, v1.Store_Put_FullMethodName)
	require.NoError(t, err)
	assert.Equal(t, apierror.Unauthenticated, getCode(stream.RecvMsg(&v1.WriteResponse{})))
	// A token limits a connection even if that has a node's certificate.
	_, err = v1.NewAdminClient(f.nodes[1].dial(t, credential{f.getFiles(nodeHost), f.credentials["read"].token})).Status(newContext(t), &v1.StatusRequest{})
	assert.Equal(t, apierror.PermissionDenied, getCode(err))
}

type httpCase struct {
	method, path, body string
	allowed            []string
}

func (f *rightsFixture) listHTTPCases() []httpCase {
	everyone := slices.Collect(maps.Keys(f.credentials))
	cases := []httpCase{
		{"GET", "/livez", "", everyone},
		{"GET", "/readyz", "", everyone},
		{"GET", "/metrics", "", anyAuthenticated},
		{"GET", "/debug/pprof/", "", administrators},
		{"GET", "/debug/pprof/heap", "", administrators},
		{"GET", "/debug/pprof/profile?seconds=1", "", administrators},
		{"GET", "/debug/pprof/trace?seconds=0.01", "", administrators},
		{"GET", "/v1/expiry", "", administrators},
		{"POST", "/v1/expiry", "prefix=absent/&field=until", administrators},
		{"DELETE", "/v1/expiry?prefix=never/", "", administrators},
		{"POST", "/v1/seek", "group=absent&to=start", []string{"certificate"}},
		{"GET", "/v1/shards", "", readers},
		{"GET", "/v1/locate?key=" + otherKey, "", readers},
		{"GET", "/v1/watch", "", readers},
		{"POST", "/v1/watch", "shards=0", readers},
		{"GET", "/v1/scan", "", readersOfAll},
		{"GET", "/v1/shards/0/ranges?hash_ratio=1", "", readersOfAll},
		{"GET", "/v1/follow", "", readersOfAll},
		{"GET", "/v1/shards/0/diff", "", readersOfAll},
		{"GET", "/v1/shards/0/diff?from=" + f.cursorsByPrefix[""], "", readersOfAll},
		{"GET", "/v1/shards/0/diff?prefix=parcel/&from=" + f.cursorsByPrefix[""], "", readers},
		{"GET", "/v1/shards/0/diff?prefix=parcel/&from=" + f.cursorsByPrefix["parcel"], "", readersOfAll},
		{"GET", "/v1/follow?prefix=parcel/&cursor=" + f.cursorsByPrefix["parcel"], "", readersOfAll},
	}
	for _, s := range scopes {
		const batchFormat = `{"operations": [{"kind": "put", "key": "parcel/2", "value": ""}, {"key": %q, %s}]}`
		filter := "prefix=parcel/&prefix=" + s.prefix
		cases = append(cases, []httpCase{
			{"DELETE", "/v1/kv/" + s.key, "", s.writers},
			{"POST", "/v1/batch", fmt.Sprintf(batchFormat, s.key, `"kind": "delete"`), s.writers},
			{"PUT", "/v1/kv/" + url.PathEscape(s.key), "value", s.writers},
			{"PUT", "/v1/kv?key=" + s.key, "value", s.writers},
			{"POST", "/v1/batch", fmt.Sprintf(batchFormat, s.key, `"kind": "check", "if_present": true`), s.checkers},
			{"GET", "/v1/kv/" + s.key, "", s.readers},
			{"HEAD", "/v1/kv/" + s.key, "", s.readers},
			{"GET", "/v1/kv?key=" + s.key, "", s.readers},
			{"GET", "/v1/kv/" + s.key + "?proof=true", "", readersOfAll},
			{"POST", "/v1/write-many", fmt.Sprintf(`{"writes": [{"kind": "delete", "key": "parcel/2"}, {"kind": "put", "key": %q, "value": ""}]}`, s.key), s.writers},
			{"POST", "/v1/get-many", fmt.Sprintf(`{"keys": ["parcel/2", %q]}`, s.key), s.readers},
			{"GET", "/v1/scan?count=true&prefix=" + s.prefix, "", s.readers},
			{"GET", "/v1/history?key=" + s.key, "", s.readers},
			{"GET", "/v1/scan?at=1s&prefix=" + s.prefix, "", s.readers},
			{"GET", "/v1/scan?prefix=" + s.prefix, "", s.readers},
			{"GET", "/v1/shards/0/diff?old_values=true&" + filter, "", s.readers},
			{"GET", "/v1/follow?" + filter, "", s.readers},
			{"POST", "/v1/follow", filter, s.readers},
			{"POST", "/v1/poll", filter, s.readers},
			{"POST", "/v1/shards/0/ranges?" + filter, "{}", s.readers},
			{"GET", "/v1/follow?group=billing&" + filter, "", s.readers},
			{"POST", "/v1/confirm", "group=billing&" + filter, s.readers},
		}...)
	}
	return cases
}

func (f *rightsFixture) testHTTP(t *testing.T) {
	cases := f.listHTTPCases()
	// HTTP has no reflection, so the routes are read from the source.
	for _, path := range []string{"../../internal/node/gateway/http.go", "../../internal/node/server/listeners.go"} {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		routes := regexp.MustCompile(`"(?:GET )?(/(?:v1|debug)/[^"]*|/[a-z]+)"[:,]`).FindAllSubmatch(source, -1)
		require.NotEmpty(t, routes, path)
		for _, route := range routes {
			assert.True(t, slices.ContainsFunc(cases, func(c httpCase) bool { return strings.HasPrefix(c.path, string(route[1])) }), "%s has no test case", route[1])
		}
	}
	for _, c := range cases {
		var acceptedCodes []apierror.Code
		if c.path == "/v1/seek" || strings.HasPrefix(c.path, "/v1/expiry?") {
			acceptedCodes = []apierror.Code{apierror.NotFound} // It follows the authorization.
		}
		f.checkAccess(t, fmt.Sprint(c.method, " ", c.path, " ", c.body), c.allowed, acceptedCodes, func(name string) error {
			return f.nodes[2].callHTTP(t, f.credentials[name], c.method, c.path, c.body)
		})
	}
}

func (f *rightsFixture) testRefusedWrites(t *testing.T) {
	before := f.nodes[0].fetchBody(t, f.admin, "/v1/scan")
	store := f.nodes[0].newClient(t, f.credentials["limited-read-write"])
	_, err := store.Batch(newContext(t), []client.Operation{
		{Kind: client.OperationPut, Key: []byte(allowedKey), Value: []byte("refused")}, {Kind: client.OperationDelete, Key: []byte(otherKey)},
	})
	require.ErrorIs(t, err, apierror.PermissionDenied)
	require.Equal(t, before, f.nodes[0].fetchBody(t, f.admin, "/v1/scan"))

	// A refusal must not fail the writes that the client sends together with it.
	keys, results := []string{"parcel/3", otherKey, "parcel/4"}, make([]error, 3)
	for index, key := range keys {
		require.NoError(t, store.PutAsync(newContext(t), []byte(key), []byte("async"), func(_ client.WriteResult, err error) { results[index] = err }))
	}
	_ = store.Flush(newContext(t)) // results has each write's error.
	assert.Equal(t, []apierror.Code{"", apierror.PermissionDenied, ""}, []apierror.Code{getCode(results[0]), getCode(results[1]), getCode(results[2])})
}

// testLimitedDiffs surrounds the prefix with changes. Neither a change nor a resume key may name one.
func (f *rightsFixture) testLimitedDiffs(t *testing.T) {
	ctx, store := newContext(t), f.nodes[0].newClient(t, f.admin)
	before, err := store.ListShards(ctx)
	require.NoError(t, err)
	const keyCount = 1000
	for _, prefix := range []string{"billing/", allowedPrefix, otherPrefix} {
		var operations []client.Operation
		for index := range keyCount {
			operations = append(operations, client.Operation{Kind: client.OperationPut, Key: fmt.Appendf(nil, "%sx%d", prefix, index)})
		}
		_, err := store.Batch(ctx, operations)
		require.NoError(t, err)
	}
	connection := f.nodes[0].dial(t, f.credentials["limited-read"])
	for _, from := range []*v1.Root{nil, wire.Root{Position: before[0].Position, Hash: before[0].Root}.ToProto()} {
		request := &v1.PageRead{Id: 1, From: from, Prefixes: [][]byte{[]byte("parcel/x")}, AfterKey: []byte("billing/"), MaxChanges: 100}
		changeCount := 0
		for isDone := false; !isDone; {
			var responses v1.Responses
			require.NoError(t, f.callGRPC(t, connection, v1.Replica_Exchange_FullMethodName, &v1.Requests{Pages: []*v1.PageRead{request}}, &responses))
			page := responses.Pages[0]
			require.NotRegexp(t, "billing/x|staff/", string(page.Changes)+string(page.LastKey))
			changeCount += int(page.ChangeCount)
			request.To, request.AfterKey, isDone = page.To, page.LastKey, page.Done
		}
		require.Equal(t, keyCount, changeCount)
	}
	for _, path := range []string{"/v1/scan?prefix=parcel/&after_key=billing/", "/v1/shards/0/diff?prefix=parcel/&from=" + string(before[0].Cursor)} {
		body := f.nodes[0].fetchBody(t, f.credentials["limited-read"], path)
		require.Contains(t, body, "parcel/x999")
		require.NotRegexp(t, "billing/|staff/", body)
	}
}

func (f *rightsFixture) testRevocation(t *testing.T) {
	ctx, sender, target := newContext(t), f.createToken(t, "temporary", "read"), f.nodes[1]
	connection := target.dial(t, sender)
	methods := listMethods(t, connection)
	streams := map[grpc.ClientStream]string{}
	for method, request := range map[string]proto.Message{
		v1.Store_Watch_FullMethodName: &v1.WatchRequest{}, v1.Store_Follow_FullMethodName: &v1.FollowRequest{},
		v1.Replica_WatchFrames_FullMethodName: &v1.WatchFramesRequest{}, v1.Replica_Exchange_FullMethodName: &v1.Requests{Roots: []*v1.RootRead{{Id: 1}}},
	} {
		for _, current := range []*grpc.ClientConn{connection, target.dialFramed(t, sender)} {
			stream, err := f.openStream(ctx, current, method, request)
			require.NoError(t, err)
			require.NoError(t, stream.RecvMsg(newMessage(t, methods[method].Output())))
			streams[stream] = method
		}
	}
	bodies := map[string]io.Reader{}
	for _, path := range []string{"/v1/watch", "/v1/follow"} {
		response, err := target.sendHTTP(t, sender, "GET", path, "")
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, 200, response.StatusCode)
		bodies[path] = response.Body
	}
	store, isFollowing, followResult := target.newClient(t, sender), make(chan struct{}), make(chan error, 1)
	go func() {
		signalStart := sync.OnceFunc(func() { close(isFollowing) })
		defer signalStart()
		followResult <- store.Follow(ctx, client.FollowOptions{}, func(context.Context, *client.Batch) error { signalStart(); return nil })
	}()
	<-isFollowing

	f.runAsAdmin(t, "token", "revoke", "temporary", "--force")
	for stream, method := range streams {
		var err error
		for err == nil {
			err = stream.RecvMsg(newMessage(t, methods[method].Output()))
		}
		assert.Equal(t, apierror.Unauthenticated, getCode(err), "%s: %v", method, err)
	}
	for path, body := range bodies {
		events, err := io.ReadAll(body)
		assert.NoError(t, err, path)
		assert.Contains(t, string(events[max(0, len(events)-200):]), `"unauthenticated"`, path)
	}
	assert.ErrorIs(t, <-followResult, apierror.Unauthenticated)
}

// testRevocationDuringWrites requires that no write that failed with unauthenticated was applied.
func (f *rightsFixture) testRevocationDuringWrites(t *testing.T) {
	const writerCount = 16
	ctx, store := newContext(t), f.nodes[0].newClient(t, f.createToken(t, "scanner", "write"))
	var writers sync.WaitGroup
	refusedKeys := make([][]byte, writerCount)
	for writerIndex := range writerCount {
		writers.Go(func() {
			for index := 0; ; index++ {
				key := fmt.Appendf(nil, "scans/%d/%d", writerIndex, index)
				if _, err := store.Put(ctx, key, nil); err != nil && (getCode(err) != apierror.OutcomeUnknown || ctx.Err() != nil) {
					assert.Equal(t, apierror.Unauthenticated, getCode(err), err)
					refusedKeys[writerIndex] = key
					return
				}
			}
		})
	}
	f.nodes[0].waitForPath(t, f.admin, "/v1/kv/scans/0/1")
	f.runAsAdmin(t, "token", "revoke", "scanner", "--force")
	writers.Wait()
	reader := f.nodes[0].newClient(t, f.admin)
	for _, key := range refusedKeys {
		_, err := reader.Get(ctx, key)
		assert.ErrorIs(t, err, apierror.NotFound, string(key))
	}
}

func (f *rightsFixture) testCommandLine(t *testing.T) {
	for _, c := range []struct {
		credentialName, command string
		expectedExitCode        int
	}{
		{"limited-write", "put parcel/9 loaded", 0}, {"limited-read", "get parcel/9", 0}, {"limited-read", "scan parcel/9", 0},
		{"limited-read", "diff 0 --prefix parcel/9", 0}, {"admin", "status", 0},
		{"limited-write", "put staff/9 x", 8}, {"read", "put parcel/9 x", 8}, {"read", "del parcel/9", 8}, {"write", "get parcel/9", 8},
		{"limited-read", "get parcel/9 --proof", 8}, {"limited-read", "scan", 8}, {"limited-read", "diff 0", 8}, {"limited-read", "follow", 8},
		{"limited-read", "export", 8}, {"limited-read", "backup create " + t.TempDir(), 8}, {"write", "watch", 8}, {"read-write", "status", 8},
		{"read-write", "token create stronger --rights admin", 8}, {"read-write", "cluster init", 8},
		{"none", "get parcel/9", 8}, {"none", "put parcel/9 x", 8}, {"none", "status", 8}, {"revoked", "get parcel/9", 8}, {"revoked", "node list", 8},
	} {
		var tokenPath string
		if token := f.credentials[c.credentialName].token; token != "" {
			tokenPath = filepath.Join(t.TempDir(), "token")
			require.NoError(t, os.WriteFile(tokenPath, []byte(token+"\n"), 0o600))
		}
		output, exitCode := runCommand(t, append(strings.Fields(c.command),
			"--endpoints", f.nodes[0].GRPCAddress, "--cacert", f.anonymous.files.Authority, "--token-file", tokenPath, "--timeout", "30s")...)
		assert.Equal(t, c.expectedExitCode, exitCode, "%q with credential %q: %s", c.command, c.credentialName, output)
	}
}
