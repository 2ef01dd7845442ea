package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	depthHeader = "Rootdiff-Depth"
	// maxBatchBodyBytes admits the largest batch even if JSON escapes each of its bytes as six.
	maxBatchBodyBytes = 7 * wire.MaxBatchBytes
)

// takeKey returns the key in the path or in the parameter "key". Browsers need the parameter for a
// key with a "." or ".." segment, which they remove from a path even if it is percent-encoded.
func (e *httpCall) takeKey() []byte {
	key, found := e.query.takeOptional("key")
	if !found {
		return []byte(e.pathArgument)
	}
	if e.pathArgument != "" {
		e.query.fail("the key is given both in the path and as a parameter")
	}
	return []byte(key)
}

func (g *Gateway) serveGet(e *httpCall) error {
	key, withProof, atText := e.takeKey(), e.query.takeBool("proof"), e.query.takeTime("at")
	if err := e.query.finish(); err != nil {
		return err
	}
	if withProof && atText != "" {
		return errProofAtTime
	}
	if withProof {
		if err := e.refuseOtherConditionHeaders(`a read with a proof takes no condition, so compare its "value_hash"`); err != nil {
			return err
		}
		record, err := g.getProvenRecord(e.request.Context(), e.account, key)
		if err == nil {
			e.writeJSON(http.StatusOK, jsonform.AppendProvenRecord(nil, key, &record))
		}
		return err
	}
	match, noneMatch, err := e.parseConditionHeaders()
	if err != nil {
		return err
	}
	record, err := g.getRecord(e.request.Context(), e.account, key, atText)
	if err != nil {
		return err
	}
	e.response.Header().Set("ETag", formatETag(record.ValueHash))
	if match != nil && !matchesETag(match, record.ValueHash) {
		return apierror.New(apierror.ConditionFailed, "If-Match is %s, and the value's hash is %s", match, record.ValueHash)
	}
	if matchesETag(noneMatch, record.ValueHash) {
		e.response.WriteHeader(http.StatusNotModified)
		return nil
	}
	e.account.Close() // The transfer is charged instead.
	e.writeBody(http.StatusOK, contentTypeValue, record.Value)
	return nil
}

// parseWriteOptions reads the write headers and finishes the query.
func (e *httpCall) parseWriteOptions() (*rootdiffv1.WriteOptions, error) {
	options := &rootdiffv1.WriteOptions{IdempotencyKey: e.request.Header.Get("Idempotency-Key")}
	if failpoint.IsActive("http_ignores_idempotency_key") {
		options.IdempotencyKey = ""
	}
	if keys := e.request.Header.Values("Idempotency-Key"); len(keys) > 1 || slices.Contains(keys, "") {
		e.query.fail("Idempotency-Key is %q, expected one value that is not empty", keys)
	}
	if values := e.request.Header.Values(depthHeader); values != nil {
		options.Depth = uint32(e.query.parseNumber("header "+depthHeader, strings.Join(values, ","), 32))
	}
	return options, e.query.finish()
}

func (g *Gateway) serveWrite(e *httpCall) error {
	operation := client.Operation{Kind: client.OperationDelete, Key: e.takeKey()}
	options, err := e.parseWriteOptions()
	if err != nil {
		return err
	}
	if e.request.Method == http.MethodPut {
		operation.Kind = client.OperationPut
		operation.Value, err = e.readBody("value", wire.MaxValueBytes)
		if err != nil {
			return err
		}
	} else if e.hasBody() {
		return newInvalidArgument("the DELETE request has a body, expected none: its condition goes in If-Match")
	}
	if err := e.parseCondition(&operation); err != nil {
		return err
	}
	result, err := g.writeOperations(e.request.Context(), []client.Operation{operation}, options)
	if err != nil {
		return err
	}
	if operation.Kind == client.OperationPut {
		e.response.Header().Set("ETag", formatETag(tree.HashValue(operation.Value)))
	}
	e.writeJSON(http.StatusOK, jsonform.AppendWriteResult(nil, result))
	return nil
}

// decodeJSON refuses unknown and repeated fields, since a condition would otherwise be ignored.
func decodeJSON(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newInvalidArgument("request body is not the expected JSON: %v", err)
	}
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return newInvalidArgument("request body continues after the JSON object that ends at byte %d", offset)
	}
	return jsonform.CheckUniqueFields(data)
}

func (g *Gateway) serveBatch(e *httpCall) error {
	options, err := e.parseWriteOptions()
	if err != nil {
		return err
	}
	if err := e.refuseOtherConditionHeaders("a batch takes conditions in its operations"); err != nil {
		return err
	}
	body, err := e.readJSONBody(auth.Write, maxBatchBodyBytes)
	if err != nil {
		return err
	}
	operations, err := jsonform.ParseBatch(body)
	if err != nil {
		return err
	}
	// The operations are already allocated, and writeOperations bounds their sum over all requests.
	e.account.Charge(len(operations) * rpc.DecodedMessageBytes)
	result, err := g.writeOperations(e.request.Context(), operations, options)
	if err == nil {
		e.writeJSON(http.StatusOK, jsonform.AppendWriteResult(nil, result))
	}
	return err
}

func (g *Gateway) serveShards(e *httpCall) error {
	shards, atText := e.query.takeShards(), e.query.takeTime("at")
	if err := e.query.finish(); err != nil {
		return err
	}
	roots, at, err := g.listShards(e.request.Context(), shards, atText)
	if err != nil {
		return err
	}
	shardCount, err := g.client.GetShardCount(e.request.Context())
	if err != nil {
		return err
	}
	body := []byte(`{"shards":[`)
	for index := range roots {
		if index > 0 {
			body = append(body, ',')
		}
		body = jsonform.AppendShardRoot(body, &roots[index])
	}
	if body = fmt.Appendf(body, `],"shard_count":%d`, shardCount); !at.IsZero() {
		body = fmt.Appendf(body, `,"time":%q`, at.Format(time.RFC3339))
	}
	e.writeJSON(http.StatusOK, append(body, '}'))
	return nil
}

func (g *Gateway) serveLocate(e *httpCall) error {
	key := e.query.takeString("key")
	if err := e.query.finish(); err != nil {
		return err
	}
	shard, err := g.locateKey(e.request.Context(), []byte(key))
	if err == nil {
		e.writeJSON(http.StatusOK, fmt.Appendf(nil, `{"shard":%d}`, shard))
	}
	return err
}
