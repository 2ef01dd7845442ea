package security

import (
	"bytes"
	"slices"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// listOperationCases changes no key: its steps have no fence index, and its selections start at the empty root.
func listOperationCases() []grpcCase {
	emptyRoot := wire.Root{Hash: tree.EmptyRoot()}.ToProto()
	id, undoID := bytes.Repeat([]byte{1}, 16), bytes.Repeat([]byte{2}, 16)
	target := &v1.RevertTarget{OperationId: id, From: emptyRoot}
	cases := []grpcCase{
		{v1.Operations_GetOperation_FullMethodName, &v1.OperationRequest{OperationId: id}, slices.Concat(readers, writers)},
		{v1.Operations_ReadPast_FullMethodName, &v1.OperationRequest{Query: &v1.PastQuery{Kind: v1.PastQuery_KIND_CLOCK}}, readers},
		{v1.Operations_BeginOperation_FullMethodName, &v1.OperationRequest{OperationId: id, RunId: 1}, writers},
		{v1.Operations_BeginOperation_FullMethodName, &v1.OperationRequest{OperationId: undoID, RunId: 1, Reverts: target}, checkers},
	}
	for _, s := range scopes {
		filter := [][]byte{[]byte(allowedPrefix), []byte(s.prefix)}
		records := wire.AppendChange(nil, wire.Change{Kind: wire.ChangeUpdate, Key: []byte("parcel/2")})
		records = wire.AppendChange(records, wire.Change{Kind: wire.ChangeAdd, Key: []byte(s.key)})
		cases = append(cases, []grpcCase{
			{v1.Operations_ReadPast_FullMethodName, &v1.OperationRequest{Query: &v1.PastQuery{Kind: v1.PastQuery_KIND_VERSIONS, Key: []byte(s.key)}}, s.readers},
			{v1.Operations_WriteStep_FullMethodName, &v1.OperationRequest{OperationId: id, RunId: 1, Sequence: 1, Records: records}, s.writers},
			{v1.Operations_DeletePrefixStep_FullMethodName, &v1.OperationRequest{OperationId: id, RunId: 1, Sequence: 1, Start: emptyRoot, Prefixes: filter},
				s.checkers},
			{v1.Operations_DeletePrefixStep_FullMethodName, &v1.OperationRequest{DryRun: true, Start: emptyRoot, Prefixes: filter}, s.readers},
			{v1.Operations_RevertStep_FullMethodName, &v1.OperationRequest{OperationId: undoID, RunId: 1, Sequence: 1, Reverts: target, Prefixes: filter}, s.checkers},
			{v1.Operations_RevertStep_FullMethodName, &v1.OperationRequest{DryRun: true, Reverts: target, Prefixes: filter}, s.readers},
		}...)
	}
	batchedMethods := map[string]v1.OperationMethod{
		v1.Operations_GetOperation_FullMethodName:     v1.OperationMethod_OPERATION_METHOD_GET,
		v1.Operations_BeginOperation_FullMethodName:   v1.OperationMethod_OPERATION_METHOD_BEGIN,
		v1.Operations_DeletePrefixStep_FullMethodName: v1.OperationMethod_OPERATION_METHOD_DELETE_PREFIX,
		v1.Operations_RevertStep_FullMethodName:       v1.OperationMethod_OPERATION_METHOD_REVERT,
	}
	for _, single := range cases {
		if method, isBatched := batchedMethods[single.method]; isBatched {
			single.method = v1.Operations_CallShards_FullMethodName
			single.request = &v1.OperationBatchRequest{Method: method, Requests: []*v1.OperationRequest{single.request.(*v1.OperationRequest)}}
			cases = append(cases, single)
		}
	}
	return cases
}
