//go:build cluster

package rootdiffdriver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// stormConsumer follows some shards over one protocol, and resumes from its cursors after every error.
type stormConsumer struct {
	t       *testing.T
	model   *stormModel
	cluster *localcluster.Cluster
	index   int

	mutex  sync.Mutex // Guards the fields below.
	copies map[uint32]*shardCopy
	// diffDigests has the digest of a shard's copy at the end of each diff.
	diffDigests []shardDigest
	// caughtUpAt has the time of each shard's first batch with caught_up.
	caughtUpAt              map[uint32]time.Time
	changeCount, errorCount int
	lastError               error
}

var stormProtocols = []string{"Go", "gRPC", "HTTP"}

func (c *stormConsumer) getProtocol() string { return stormProtocols[c.index%len(stormProtocols)] }

func (c *stormConsumer) runFollows(ctx context.Context) {
	follow := map[string]func(context.Context, localcluster.Node) error{"Go": c.followWithGo, "gRPC": c.followWithGRPC, "HTTP": c.followWithHTTP}[c.getProtocol()]
	nodes := c.cluster.Nodes()
	for attempt := c.index / len(stormProtocols); ; attempt++ {
		err := follow(ctx, nodes[attempt%len(nodes)])
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return
		}
		c.mutex.Lock()
		c.errorCount, c.lastError = c.errorCount+1, err
		c.mutex.Unlock()
	}
}

func (c *stormConsumer) listCursors() (shards []uint32, cursors []string) {
	for shard, state := range c.copies {
		shards, cursors = append(shards, shard), append(cursors, state.cursor)
	}
	return shards, cursors
}

// applyBatch reads only the fields that all protocols have.
func (c *stormConsumer) applyBatch(batch *client.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.copies[batch.Shard]
	assert.Equal(c.t, state.cursor, string(batch.PreviousCursor))
	state.cursor = string(batch.Cursor)
	for _, change := range batch.Changes {
		if err := c.model.applyChange(state, change.Key, change.Value); err != nil {
			c.t.Errorf("%s consumer %d, shard %d: %v", c.getProtocol(), c.index, batch.Shard, err)
		}
	}
	c.changeCount += len(batch.Changes)
	if batch.Done {
		c.diffDigests = append(c.diffDigests, shardDigest{batch.Shard, state.digest})
	}
	if batch.CaughtUp && c.caughtUpAt[batch.Shard].IsZero() {
		c.caughtUpAt[batch.Shard] = time.Now()
	}
}

func (c *stormConsumer) followWithGo(ctx context.Context, _ localcluster.Node) error {
	consumer, err := client.New(client.Config{Endpoints: c.cluster.Endpoints()})
	if err != nil {
		return err
	}
	defer consumer.Close()
	shards, _ := c.listCursors()
	return consumer.Follow(ctx, client.FollowOptions{Shards: shards, ReuseBytes: true, LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) {
		cursors := map[uint32]client.Cursor{}
		for shard, state := range c.copies {
			cursors[shard] = client.Cursor(state.cursor)
		}
		return cursors, nil
	}}, func(_ context.Context, batch *client.Batch) error { c.applyBatch(batch); return nil })
}

func (c *stormConsumer) followWithGRPC(ctx context.Context, node localcluster.Node) error {
	connection, err := node.DialListener()
	if err != nil {
		return err
	}
	defer connection.Close()
	shards, cursors := c.listCursors()
	stream, err := rootdiffv1.NewStoreClient(connection).Follow(ctx, &rootdiffv1.FollowRequest{Shards: shards, Cursors: cursors})
	for err == nil {
		var response *rootdiffv1.FollowResponse
		response, err = stream.Recv()
		for _, received := range response.GetBatches() {
			batch := client.Batch{Shard: received.Shard, PreviousCursor: client.Cursor(received.PreviousCursor), Cursor: client.Cursor(received.Cursor),
				Done: len(received.Root) > 0, CaughtUp: received.CaughtUp}
			for _, change := range received.Changes {
				batch.Changes = append(batch.Changes, client.Change{Key: change.Key, Value: change.Value})
			}
			c.applyBatch(&batch)
		}
	}
	return err
}

func (c *stormConsumer) followWithHTTP(ctx context.Context, node localcluster.Node) error {
	shards, cursors := c.listCursors()
	var shardNames []string
	for _, shard := range shards {
		shardNames = append(shardNames, strconv.Itoa(int(shard)))
	}
	query := url.Values{"shards": {strings.Join(shardNames, ",")}, "cursor": cursors}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/v1/follow?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for reader, eventName := bufio.NewReader(response.Body), ""; ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("status %d: %w", response.StatusCode, err)
		}
		field, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(": "))
		switch {
		case len(field) == 0:
			eventName = ""
		case string(field) == "event":
			eventName = string(value)
		case string(field) == "data" && eventName == "error":
			return errors.New(string(value))
		case string(field) == "data" && eventName == "":
			c.applyEvent(value)
		}
	}
}

func (c *stormConsumer) applyEvent(data []byte) {
	var event struct {
		Shard          uint32                        `json:"shard"`
		Changes        []struct{ Key, Value string } `json:"changes"`
		PreviousCursor client.Cursor                 `json:"previous_cursor"`
		Cursor         client.Cursor                 `json:"cursor"`
		Root           string                        `json:"root"`
		CaughtUp       bool                          `json:"caught_up"`
	}
	assert.NoError(c.t, json.Unmarshal(data, &event))
	batch := client.Batch{Shard: event.Shard, PreviousCursor: event.PreviousCursor, Cursor: event.Cursor, Done: event.Root != "", CaughtUp: event.CaughtUp}
	for _, change := range event.Changes {
		batch.Changes = append(batch.Changes, client.Change{Key: []byte(change.Key), Value: []byte(change.Value)})
	}
	c.applyBatch(&batch)
}
