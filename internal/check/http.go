package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// httpMessage has the fields of every JSON object that docs/api.md gives for writes, diffs and errors.
// The run's keys and values are all UTF-8.
type httpMessage struct {
	Code, Message     string
	Epoch, Generation uint64
	Changed, Done     bool
	Root              Hash
	Kind, Key, Value  string
	OldValue          string `json:"old_value"`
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

// drawHTTPAddress returns the address of a member, which may be down.
func (r *run) drawHTTPAddress(random *rand.Rand) string {
	if r.cluster == nil {
		nodes := r.topology.Load().Nodes
		return nodes[random.IntN(len(nodes))].HttpAddress
	}
	members := r.cluster.listMembers()
	return r.cluster.Nodes()[members[random.IntN(len(members))]].HTTPAddress
}

// callHTTP returns the JSON objects of a response. An error object becomes an error with its code.
func (r *run) callHTTP(ctx context.Context, method string, target url.URL, header http.Header, body []byte) (messages []httpMessage, _ error) {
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
	response, err := r.httpClient.Do(request)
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
			return nil, fmt.Errorf("%w: %s", client.Code(message.Code), message.Message)
		}
		messages = append(messages, message)
	}
}

// writeThroughHTTP sends a put or a delete, whose only possible condition is absence.
func (r *run) writeThroughHTTP(ctx context.Context, address string, operation client.Operation, idempotencyKey string) (client.WriteResult, error) {
	method, header := http.MethodPut, http.Header{"Idempotency-Key": {idempotencyKey}}
	if operation.Kind == client.OperationDelete {
		method = http.MethodDelete
	}
	if operation.Condition == client.ConditionAbsent {
		header.Set("If-None-Match", "*")
	}
	messages, err := r.callHTTP(ctx, method, url.URL{Host: address, Path: "/v1/kv/" + string(operation.Key)}, header, operation.Value)
	if err != nil {
		return client.WriteResult{}, err
	}
	return client.WriteResult{Position: messages[0].getPosition(), Changed: messages[0].Changed}, nil
}

// diffThroughHTTP passes the whole diff to handler as one page.
func (r *run) diffThroughHTTP(ctx context.Context, address string, options client.DiffOptions, handler func(client.Page) error) error {
	query := url.Values{"keys_only": {strconv.FormatBool(options.KeysOnly)}, "old_values": {strconv.FormatBool(options.OldValues)}}
	for name, cursor := range map[string]client.Cursor{"from": options.From, "to": options.To} {
		if cursor != "" {
			query.Set(name, string(cursor))
		}
	}
	for _, prefix := range options.Prefixes {
		query.Add("prefix", string(prefix))
	}
	target := url.URL{Host: address, Path: fmt.Sprintf("/v1/shards/%d/diff", options.Shard), RawQuery: query.Encode()}
	messages, err := r.callHTTP(ctx, http.MethodGet, target, http.Header{}, nil)
	if err != nil {
		return err
	}
	last := messages[len(messages)-1]
	if !last.Done {
		return fmt.Errorf("GET %s: the response has no done line", target.Path)
	}
	page := client.Page{Done: true, Position: last.getPosition(), Root: tree.Hash(last.Root)}
	kinds := map[string]client.ChangeKind{"add": client.ChangeAdd, "update": client.ChangeUpdate, "delete": client.ChangeDelete}
	for _, message := range messages {
		if message.Kind != "" {
			page.Changes = append(page.Changes, client.Change{Kind: kinds[message.Kind], Key: []byte(message.Key), Value: []byte(message.Value), OldValue: []byte(message.OldValue)})
		}
	}
	return handler(page)
}
