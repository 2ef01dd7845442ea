package check

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// maxStreamSilence is two heartbeat periods. A consumer then reconnects, as docs/api.md tells it to.
const maxStreamSilence = time.Second

func isStreamErrorTemporary(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.Code("slow_subscriber"))
}

// readEvents is readEventStream for the shards of the run and a random node. It ends the stream after a random time.
func (r *run) readEvents(ctx context.Context, random *rand.Rand, path string, query url.Values, cursors map[uint32]client.Cursor, handler func(*httpMessage) error) error {
	query = maps.Clone(query)
	var shards []string
	for _, shard := range r.shards {
		shards = append(shards, fmt.Sprint(shard))
		if cursors[shard] != "" {
			query.Add("cursor", string(cursors[shard]))
		}
	}
	query.Set("shards", strings.Join(shards, ","))
	ctx, cancel := context.WithTimeout(ctx, drawDuration(random, 100*time.Millisecond, 4*time.Second))
	defer cancel()
	return r.readEventStream(ctx, r.drawHTTPAddress(random), path, query, handler)
}

// readEventStream passes the data events of one node's stream to handler. It returns the handler's error or an
// error that is not retryable, and nil if the caller should reconnect.
func (r *run) readEventStream(ctx context.Context, address, path string, query url.Values, handler func(*httpMessage) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(maxStreamSilence, cancel)
	defer silenceTimer.Stop()
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	response, err := r.sendHTTPRequest(ctx, http.MethodPost, url.URL{Host: address, Path: path}, header, []byte(query.Encode()))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; silenceTimer.Reset(maxStreamSilence) {
		line, err := reader.ReadString('\n')
		if err != nil || ctx.Err() != nil {
			return nil
		}
		data, isData := strings.CutPrefix(line, "data: ")
		if !isData && response.StatusCode == http.StatusOK {
			continue
		}
		var message httpMessage
		if err := json.Unmarshal([]byte(data), &message); err != nil {
			return fmt.Errorf("POST %s: status %d: %w", path, response.StatusCode, err)
		}
		switch err := message.getError(); {
		case isStreamErrorTemporary(err):
			return nil
		case err != nil:
			return err
		case message.Cursor != "": // A heartbeat has none.
			if err := handler(&message); err != nil {
				return err
			}
		}
	}
}

func (m *httpMessage) getPriorRoot() (root Hash, err error) {
	if m.PriorRoot != "" {
		err = root.UnmarshalText([]byte(m.PriorRoot))
	}
	return root, err
}

// runHTTPWatcher records doorbells as the last watcher. It changes its node every few seconds and is disconnected
// during pauses, so the convergence limit applies only to the streamWatcher that uses HTTP.
func (r *run) runHTTPWatcher(ctx context.Context) {
	random, cursors := r.newRandom("watcher", watcherCount), map[uint32]client.Cursor{}
	for wait.Sleep(ctx, pollInterval) {
		if r.isPaused.Load() {
			continue
		}
		err := r.readEvents(ctx, random, "/v1/watch", url.Values{}, cursors, func(message *httpMessage) error {
			priorRoot, err := message.getPriorRoot()
			if err != nil {
				return err
			}
			doorbell := Doorbell{len(r.watched), message.Shard, priorRoot, Root{Position(message.getPosition()), message.Root}, r.getTime()}
			cursors[message.Shard] = message.Cursor
			r.record(func(h *History) { h.Doorbells = append(h.Doorbells, doorbell) })
			return nil
		})
		if err != nil {
			r.recordFailure("the watch through HTTP ended: %v", err)
			wait.Sleep(ctx, time.Second)
		}
	}
}

// followThroughHTTP passes each diff to handler as one batch, because only its last event names the target.
// It resumes from the cursor of the last event when it reconnects, also in the middle of a diff.
func (r *run) followThroughHTTP(ctx context.Context, random *rand.Rand, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	cursors, err := options.LoadCursors(ctx)
	query := formatFilter(options.Prefixes, options.KeysOnly, options.OldValues)
	query.Set("allow_resnapshot", strconv.FormatBool(options.AllowResnapshot))
	incomplete := map[uint32]*client.Batch{}
	for err == nil && wait.Sleep(ctx, pollInterval) {
		err = r.readEvents(ctx, random, "/v1/follow", query, cursors, func(message *httpMessage) error {
			shard := message.Shard
			if message.PreviousCursor != cursors[shard] {
				return fmt.Errorf("shard %d: expected previous cursor %q, actual %q", shard, cursors[shard], message.PreviousCursor)
			}
			if incomplete[shard] == nil {
				incomplete[shard] = &client.Batch{Shard: shard, PreviousCursor: message.PreviousCursor, Done: true}
			}
			batch := incomplete[shard]
			if message.SnapshotBegin {
				batch.SnapshotBegin, batch.Changes = true, nil
			}
			batch.Changes, cursors[shard] = append(batch.Changes, convertMessages(message.Changes)...), message.Cursor
			if message.Root == (Hash{}) {
				return nil
			}
			delete(incomplete, shard)
			batch.Cursor, batch.Position, batch.Root = message.Cursor, message.getPosition(), tree.Hash(message.Root)
			batch.SnapshotEnd, batch.CaughtUp = message.SnapshotEnd, message.CaughtUp
			return handler(ctx, batch)
		})
	}
	return errors.Join(err, ctx.Err())
}
