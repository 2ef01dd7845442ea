//go:build clients

package clients

import (
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type batch struct {
	Shard   uint32
	Changes []struct {
		Kind       string
		Key, Value []byte
		OldValue   []byte `json:"old_value"`
		Depth      int
	}
	PreviousCursor string `json:"previous_cursor"`
	Cursor, Root   string
	SnapshotBegin  bool `json:"snapshot_begin"`
}

type status struct {
	IsCurrent   bool     `json:"is_current"`
	StaleShards []uint32 `json:"stale_shards"`
}

type row struct {
	shard uint32
	value string
}

// database is what the handlers of consumers write to.
type database struct {
	t *testing.T
	// isExact swaps the cursors, and requires that each change fits the row that it replaces.
	isExact bool

	mutex   sync.Mutex // Guards the fields below, and the state of each consumer.
	cursors map[uint32]string
	rows    map[string]row
	// Unless 0, every failureInterval-th batch fails: in turn before its commit and after it.
	failureInterval, batchCount int
	changeCount, snapshotCount  int
	// handlerDelay precedes the next batch.
	handlerDelay time.Duration
}

func newDatabase(t *testing.T, isExact bool) *database {
	return &database{t: t, isExact: isExact, cursors: map[uint32]string{}, rows: map[string]row{}}
}

func (d *database) runLocked(action func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	action()
}

func (d *database) applyBatch(b *batch) error {
	d.batchCount++
	isFailing := d.failureInterval > 0 && d.batchCount%d.failureInterval == 0
	if isFailing && d.batchCount%(2*d.failureInterval) != 0 {
		return errors.New("the transaction is rolled back")
	}
	if d.isExact && d.cursors[b.Shard] != b.PreviousCursor {
		return errors.New("the cursor swap has failed")
	}
	if b.SnapshotBegin {
		d.snapshotCount++
		maps.DeleteFunc(d.rows, func(_ string, r row) bool { return r.shard == b.Shard })
	}
	for _, change := range b.Changes {
		previous, found := d.rows[string(change.Key)]
		if d.isExact {
			assert.Equal(d.t, []any{change.Kind != "add", string(change.OldValue)}, []any{found, previous.value}, "%s of %q", change.Kind, change.Key)
		}
		if d.rows[string(change.Key)] = (row{b.Shard, string(change.Value)}); change.Kind == "delete" {
			delete(d.rows, string(change.Key))
		}
	}
	if d.cursors[b.Shard], d.changeCount = b.Cursor, d.changeCount+len(b.Changes); isFailing {
		return errors.New("the connection is lost after the commit")
	}
	return nil
}

func (d *database) copyContents() map[string]string {
	contents := map[string]string{}
	d.runLocked(func() {
		for key, r := range d.rows {
			contents[key] = r.value
		}
	})
	return contents
}

func (d *database) waitUntilEqual(expected map[string]string) {
	d.t.Helper()
	waitUntil(d.t, "the copy equals the store", func() bool { return maps.Equal(expected, d.copyContents()) })
}

// consumer is a driver that runs a follow.
type consumer struct {
	*driver
	database *database
	// ended receives the end of the call, and is closed without one if the process dies.
	ended chan message

	shards []uint32
	status status
	// staleBatchCount counts the batches after whose handler the last status was no longer current.
	staleBatchCount int
}

func (l language) startConsumer(t *testing.T, urls []string, d *database, options object) *consumer {
	c := &consumer{driver: l.startDriver(t, object{"endpoints": urls}), database: d, ended: make(chan message, 1)}
	options = maps.Clone(options)
	options["old_values"] = d.isExact
	go func() {
		defer close(c.ended)
		wasBatch := false
		next, err := c.tryCall(request{Call: "follow", Options: options})
		for ; err == nil && next.Result == nil && next.Code == ""; err = c.output.Decode(&next) {
			if answer := c.handleMessage(&next, wasBatch); answer != nil {
				_ = json.NewEncoder(c.input).Encode(answer) // The process may have been killed.
			}
			wasBatch, next = next.Batch != nil, message{}
		}
		if err == nil {
			c.ended <- next
		}
	}()
	return c
}

func (c *consumer) handleMessage(next *message, followsBatch bool) object {
	d := c.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case next.Status != nil:
		if followsBatch && c.status.IsCurrent && !next.Status.IsCurrent {
			c.staleBatchCount++
		}
		c.status = *next.Status
		return nil
	case next.Load:
		return object{"result": maps.Clone(d.cursors)}
	case next.Assignment != nil:
		c.shards = next.Assignment.Shards
	default:
		delay := d.handlerDelay
		d.handlerDelay = 0
		d.mutex.Unlock()
		time.Sleep(delay)
		d.mutex.Lock()
		if err := d.applyBatch(next.Batch); err != nil {
			return object{"error": err.Error()}
		}
	}
	return object{"result": nil}
}

func (c *consumer) waitUntil(expectation string, isMet func() bool) {
	c.t.Helper()
	waitUntil(c.database.t, expectation, func() (result bool) {
		c.database.runLocked(func() { result = isMet() })
		return result
	})
}

func (c *consumer) waitUntilCurrent(expectedShardCount int) {
	c.t.Helper()
	c.waitUntil("the consumer is current on its shards", func() bool { return c.status.IsCurrent && len(c.shards) == expectedShardCount })
}

func (c *consumer) sendSignal(signal syscall.Signal) { require.NoError(c.t, c.process.Signal(signal)) }

func (c *consumer) expectEnd(code string) {
	c.t.Helper()
	select {
	case end, isAlive := <-c.ended:
		require.True(c.t, isAlive, "the driver has exited")
		require.Equal(c.t, code, end.Code, end.Message)
	case <-time.After(waitTimeout):
		require.Fail(c.t, "follow has not ended")
	}
}

func (c *consumer) stopFollow() {
	c.t.Helper()
	c.sendSignal(syscall.SIGTERM)
	c.expectEnd("")
}
