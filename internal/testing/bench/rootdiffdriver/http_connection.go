package rootdiffdriver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

const (
	// httpRetryDelay is the mean pause before a follower tries the next node.
	httpRetryDelay = 200 * time.Millisecond
	// httpSilenceTimeout is six missed heartbeats, after which a follower leaves its node.
	httpSilenceTimeout = 3 * time.Second
	maxEventBytes      = 64 << 20
)

// errRetry marks the end of a stream that can be resumed.
var errRetry = errors.New("the stream can be resumed")

// httpConnection follows through /v1/follow, as docs/api.md tells a display to. It has only Follow and Close.
type httpConnection struct {
	bench.Connection
	store       *store
	transport   *http.Transport
	onStreamEnd func(byServer bool)
}

func (s *store) connectOverHTTP(options bench.ConnectOptions) *httpConnection {
	return &httpConnection{store: s, transport: &http.Transport{TLSClientConfig: s.clientConfig.TLS}, onStreamEnd: options.OnStreamEnd}
}

func (c *httpConnection) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}

// Follow needs options.Shards and options.LoadCursors.
func (c *httpConnection) Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	addresses := c.store.httpAddresses
	for node := rand.IntN(len(addresses)); ; node = (node + 1) % len(addresses) {
		if err := c.followNode(ctx, addresses[node], options, handler); !errors.Is(err, errRetry) {
			return err
		}
		if err := wait.SleepOrError(ctx, rand.N(2*httpRetryDelay)); err != nil {
			return err
		}
	}
}

func buildFollowQuery(ctx context.Context, options client.FollowOptions) (string, error) {
	cursors, err := options.LoadCursors(ctx)
	query := url.Values{"old_values": {strconv.FormatBool(options.OldValues)}}
	var shards []string
	for _, shard := range options.Shards {
		shards = append(shards, fmt.Sprint(shard))
	}
	query.Set("shards", strings.Join(shards, ","))
	for _, prefix := range options.Prefixes {
		query.Add("prefix", string(prefix))
	}
	for _, cursor := range cursors {
		query.Add("cursor", string(cursor))
	}
	return query.Encode(), err
}

func (c *httpConnection) followNode(parent context.Context, address string, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	query, err := buildFollowQuery(parent, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	silence := time.AfterFunc(httpSilenceTimeout, cancel)
	defer silence.Stop()
	request, err := c.store.getHTTPClient().NewRequest(ctx, address, "/v1/follow?"+query)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return errRetry
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body) // A part of it describes the error as well.
		return classifyError(body)
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, maxEventBytes)
	var eventName string
	var batch client.Batch
	for err == nil && lines.Scan() && lines.Err() == nil { // After an error, the line is incomplete.
		silence.Reset(httpSilenceTimeout)
		switch field, data, _ := bytes.Cut(lines.Bytes(), []byte(": ")); {
		case len(field) == 0:
			eventName = ""
		case string(field) == "event":
			eventName = string(data)
		case string(field) == "data" && eventName == "error":
			err = classifyError(data)
		case string(field) == "data" && eventName == "":
			err = decodeBatch(data, &batch)
			if err == nil {
				err = handler(parent, &batch)
			}
		}
	}
	if err != nil && !errors.Is(err, errRetry) {
		return err
	}
	c.onStreamEnd(ctx.Err() == nil)
	return errRetry
}

// classifyError returns errRetry unless body is an error that would recur.
func classifyError(body []byte) error {
	var failure struct{ Code, Message string }
	if json.Unmarshal(body, &failure) != nil || failure.Code == "unavailable" || failure.Code == "overloaded" || failure.Code == "slow_subscriber" {
		return errRetry
	}
	return fmt.Errorf("GET /v1/follow: %s: %s", failure.Code, failure.Message)
}

var changeKinds = map[string]client.ChangeKind{"add": client.ChangeAdd, "update": client.ChangeUpdate, "delete": client.ChangeDelete}

func decodeBatch(data []byte, batch *client.Batch) error {
	var event struct {
		Shard             uint32
		Cursor            client.Cursor
		PreviousCursor    client.Cursor `json:"previous_cursor"`
		Epoch, Generation uint64
		Root              string
		Changes           []struct {
			Kind, Key, Value string
			OldValue         string `json:"old_value"`
			KeyBytes         []byte `json:"key_base64"`
			ValueBytes       []byte `json:"value_base64"`
			OldValueBytes    []byte `json:"old_value_base64"`
		}
	}
	if err := json.Unmarshal(data, &event); err != nil {
		return err
	}
	*batch = client.Batch{
		Shard: event.Shard, PreviousCursor: event.PreviousCursor, Cursor: event.Cursor, Changes: batch.Changes[:0],
		Done: event.Root != "", Position: client.Position{Epoch: event.Epoch, Generation: event.Generation},
	}
	for _, change := range event.Changes {
		batch.Changes = append(batch.Changes, client.Change{
			Kind: changeKinds[change.Kind], Key: append(change.KeyBytes, change.Key...),
			Value: append(change.ValueBytes, change.Value...), OldValue: append(change.OldValueBytes, change.OldValue...),
		})
	}
	return nil
}
