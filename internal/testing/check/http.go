package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// httpMessage has the fields of every JSON object that docs/api.md gives for the requests of a run.
// The run's keys and values are all UTF-8.
type httpMessage struct {
	Code, Message     string
	Epoch, Generation uint64
	Changed, Done     bool
	Root              Hash
	Kind, Key, Value  string
	OldValue          string `json:"old_value"`
	Count             int
	Shard             uint32
	Changes           []httpMessage
	Cursor            client.Cursor
	PreviousCursor    client.Cursor `json:"previous_cursor"`
	PriorRoot         string        `json:"prior_root"`
	SnapshotBegin     bool          `json:"snapshot_begin"`
	SnapshotEnd       bool          `json:"snapshot_end"`
	CaughtUp          bool          `json:"caught_up"`
}

// getError returns nil unless m is an error object.
func (m *httpMessage) getError() error {
	if m.Code == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", client.Code(m.Code), m.Message)
}

func (m *httpMessage) getPosition() client.Position {
	return client.Position{Epoch: m.Epoch, Generation: m.Generation}
}

// refreshTopology follows added and removed nodes. It has its own client, so that it corrects no other's routes.
func (r *run) refreshTopology(ctx context.Context) {
	store, err := r.newClient()
	if err != nil {
		r.recordFailure("topology client: %v", err)
		return
	}
	defer store.Close()
	for wait.Sleep(ctx, time.Second) {
		readContext, cancel := context.WithTimeout(ctx, readTimeout)
		if topology, err := store.GetTopology(readContext); err == nil {
			r.topology.Store(topology)
		}
		cancel()
	}
}

// drawHTTPAddress returns the address of a member, which may be down. A standby node would take a round trip between the sites
// for each of the checker's small pages.
func (r *run) drawHTTPAddress(random *rand.Rand) string {
	if r.cluster == nil {
		nodes := r.topology.Load().Nodes
		return nodes[random.IntN(len(nodes))].HttpAddress
	}
	members := r.cluster.listPrimaryNodes()
	return r.cluster.ListNodes()[members[random.IntN(len(members))]].HTTPAddress
}

func (r *run) sendHTTPRequest(ctx context.Context, method string, target url.URL, header http.Header, body []byte) (*http.Response, error) {
	target.Scheme = "http"
	if r.Client.TLS != nil {
		target.Scheme = "https"
		if r.Client.Token != "" {
			header.Set("Authorization", "Bearer "+r.Client.Token)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	return r.httpClient.Do(request)
}

// callHTTP returns the JSON objects of a response. An error object becomes an error with its code.
func (r *run) callHTTP(ctx context.Context, method string, target url.URL, header http.Header, body []byte) (messages []httpMessage, _ error) {
	response, err := r.sendHTTPRequest(ctx, method, target, header, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var message httpMessage
		switch err := decoder.Decode(&message); {
		case err == io.EOF && len(messages) > 0 && response.StatusCode == http.StatusOK:
			return messages, nil
		case err != nil:
			return nil, fmt.Errorf("%s %s: status %d: %w", method, target.Path, response.StatusCode, err)
		case message.Code != "":
			return nil, message.getError()
		}
		messages = append(messages, message)
	}
}

// encodeBatch returns the body of POST /v1/batch.
func encodeBatch(operations []client.Operation) []byte {
	kinds := map[client.OperationKind]string{client.OperationPut: "put", client.OperationDelete: "delete", client.OperationCheck: "check"}
	var objects []map[string]any
	for _, operation := range operations {
		object := map[string]any{"kind": kinds[operation.Kind], "key": string(operation.Key)}
		if operation.Kind == client.OperationPut {
			object["value"] = string(operation.Value)
		}
		switch operation.Condition {
		case client.ConditionAbsent:
			object["if_absent"] = true
		case client.ConditionPresent:
			object["if_present"] = true
		case client.ConditionValueHash:
			object["if_value_hash"] = Hash(operation.ValueHash)
		}
		objects = append(objects, object)
	}
	body, _ := json.Marshal(map[string]any{"operations": objects}) // Strings and hashes always encode.
	return body
}

// writeThroughHTTP sends a batch, or a single put or delete, whose only possible condition is absence.
func (r *run) writeThroughHTTP(ctx context.Context, address string, operations []client.Operation, idempotencyKey string) (client.WriteResult, error) {
	operation, header := operations[0], http.Header{"Idempotency-Key": {idempotencyKey}}
	method, path, body := http.MethodPut, "/v1/kv/"+string(operation.Key), operation.Value
	if operation.Kind == client.OperationDelete {
		method = http.MethodDelete
	}
	if len(operations) > 1 {
		method, path, body = http.MethodPost, "/v1/batch", encodeBatch(operations)
	} else if operation.Condition == client.ConditionAbsent {
		header.Set("If-None-Match", "*")
	}
	messages, err := r.callHTTP(ctx, method, url.URL{Host: address, Path: path}, header, body)
	if err != nil {
		return client.WriteResult{}, err
	}
	return client.WriteResult{Position: messages[0].getPosition(), Changed: messages[0].Changed}, nil
}

func formatFilter(prefixes [][]byte, keysOnly, oldValues bool) url.Values {
	query := url.Values{"keys_only": {strconv.FormatBool(keysOnly)}, "old_values": {strconv.FormatBool(oldValues)}}
	for _, prefix := range prefixes {
		query.Add("prefix", string(prefix))
	}
	return query
}

// convertMessages returns the changes among messages.
func convertMessages(messages []httpMessage) (changes []client.Change) {
	kinds := map[string]client.ChangeKind{"add": client.ChangeAdd, "update": client.ChangeUpdate, "delete": client.ChangeDelete}
	for _, message := range messages {
		if message.Kind != "" {
			changes = append(changes, client.Change{Kind: kinds[message.Kind], Key: []byte(message.Key), Value: []byte(message.Value), OldValue: []byte(message.OldValue)})
		}
	}
	return changes
}

// readLines returns the lines of a diff or a scan, and separately the last, which says that it is done.
func (r *run) readLines(ctx context.Context, target url.URL) (lines []httpMessage, last httpMessage, err error) {
	lines, err = r.callHTTP(ctx, http.MethodGet, target, http.Header{}, nil)
	if err != nil {
		return nil, last, err
	}
	last = lines[len(lines)-1]
	if !last.Done {
		return nil, last, fmt.Errorf("GET %s: the response has no done line", target.Path)
	}
	return lines[:len(lines)-1], last, nil
}

// diffThroughHTTP passes the whole diff to handler as one page.
func (r *run) diffThroughHTTP(ctx context.Context, address string, options client.DiffOptions, handler func(client.Page) error) error {
	query := formatFilter(options.Prefixes, options.KeysOnly, options.OldValues)
	for name, cursor := range map[string]client.Cursor{"from": options.From, "to": options.To} {
		if cursor != "" {
			query.Set(name, string(cursor))
		}
	}
	lines, last, err := r.readLines(ctx, url.URL{Host: address, Path: fmt.Sprintf("/v1/shards/%d/diff", options.Shard), RawQuery: query.Encode()})
	if err != nil {
		return err
	}
	return handler(client.Page{Changes: convertMessages(lines), Done: true, Position: last.getPosition(), Root: tree.Hash(last.Root)})
}

func (r *run) scanThroughHTTP(ctx context.Context, address string, options client.ScanOptions) iter.Seq2[client.Record, error] {
	query := url.Values{"prefix": {string(options.Prefix)}, "after_key": {string(options.AfterKey)},
		"limit": {strconv.FormatUint(options.Limit, 10)}, "keys_only": {strconv.FormatBool(options.KeysOnly)}}
	return func(yield func(client.Record, error) bool) {
		lines, last, err := r.readLines(ctx, url.URL{Host: address, Path: "/v1/scan", RawQuery: query.Encode()})
		if err != nil {
			yield(client.Record{}, err)
			return
		}
		if last.Count != len(lines) {
			r.recordFailure("GET /v1/scan: expected count %d, actual %d", len(lines), last.Count)
		}
		for _, line := range lines {
			if !yield(client.Record{Key: []byte(line.Key), Value: []byte(line.Value)}, nil) {
				return
			}
		}
	}
}
