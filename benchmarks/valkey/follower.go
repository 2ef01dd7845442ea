package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"unsafe"

	"github.com/valkey-io/valkey-go"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
)

const maxReadEntryCount, maxScanRecordCount = 1024, 4096

// shardFollower delivers one topic of one shard, or all of its keys. A cursor is a generation.
type shardFollower struct {
	handler func(context.Context, *client.Batch) error
	topic   string
	batch   client.Batch
}

// Follow calls handler concurrently for different shards. Its snapshot is exact only while nothing is written, as at the start of a workload.
func (c *connection) Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	cursors, err := options.LoadCursors(ctx)
	if err != nil {
		return err
	}
	var topic string
	if len(options.Prefixes) > 0 {
		if topic = string(options.Prefixes[0]); getTopic(topic) != topic {
			return fmt.Errorf("prefix %q has no stream", topic)
		}
	}
	followers, ctx := errgroup.WithContext(ctx)
	for _, shard := range options.Shards {
		f := &shardFollower{handler: handler, topic: topic, batch: client.Batch{Shard: shard, Cursor: cursors[shard]}}
		callServer := func(replica int, action func(context.Context, valkey.Client) error) error {
			server, err := newClient(c.store.getEndpoint(shard, replica), c.options.Dial)
			if err != nil {
				return err
			}
			defer server.Close()
			return action(ctx, server)
		}
		followers.Go(func() error {
			if f.batch.Cursor == "" {
				if err := callServer(0, f.readSnapshot); err != nil {
					return err
				}
			}
			// The primary's one thread is the limit, so the replicas serve the streams.
			return callServer(1+rand.IntN(replicaCount-1), f.readStream)
		})
	}
	return followers.Wait()
}

// viewBytes does not copy text, which the handler only reads.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (f *shardFollower) readSnapshot(ctx context.Context, primary valkey.Client) error {
	generation, err := primary.Do(ctx, primary.B().Get().Key("generation").Build()).ToString()
	if err != nil && !valkey.IsValkeyNil(err) {
		return err
	}
	hashes := []string{"records:" + f.topic}
	if f.topic == "" {
		hashes, err = primary.Do(ctx, primary.B().Keys().Pattern("records:*").Build()).AsStrSlice()
		if err != nil {
			return err
		}
	}
	for _, hash := range hashes {
		if err := f.scanHash(ctx, primary, hash); err != nil {
			return err
		}
	}
	return f.deliverBatch(ctx, cmp.Or(generation, "0"))
}

func (f *shardFollower) scanHash(ctx context.Context, primary valkey.Client, hash string) error {
	// A scan may return a field twice.
	isDelivered := map[string]bool{}
	for cursor := uint64(0); ; {
		page, err := primary.Do(ctx, primary.B().Hscan().Key(hash).Cursor(cursor).Count(maxScanRecordCount).Build()).AsScanEntry()
		if err != nil {
			return err
		}
		for index := 0; index < len(page.Elements); index += 2 {
			if key := page.Elements[index]; !isDelivered[key] {
				isDelivered[key] = true
				f.batch.Changes = append(f.batch.Changes, client.Change{Kind: client.ChangeAdd, Key: viewBytes(key), Value: viewBytes(page.Elements[index+1])})
			}
		}
		if err := f.deliverBatch(ctx, ""); err != nil || page.Cursor == 0 {
			return err
		}
		cursor = page.Cursor
	}
}

// readStream does not notice entries that were trimmed before it read them, which the check of the final copies finds.
func (f *shardFollower) readStream(ctx context.Context, server valkey.Client) error {
	stream := "changes:" + f.topic
	for {
		read := server.B().Xread().Count(maxReadEntryCount).Block(0).Streams().Key(stream).Id(string(f.batch.Cursor) + "-0")
		entries, err := server.Do(ctx, read.Build()).AsXReadSlices()
		if err != nil {
			return err
		}
		var generation string
		for _, entry := range entries[stream] {
			f.addChanges(viewBytes(entry.FieldValues[0].Value))
			generation = strings.TrimSuffix(entry.ID, "-0")
		}
		if err := f.deliverBatch(ctx, generation); err != nil {
			return err
		}
	}
}

// addChanges decodes the keys, values and old values that write.lua packs.
func (f *shardFollower) addChanges(packed []byte) {
	readField := func() (field []byte) {
		end := 4 + binary.LittleEndian.Uint32(packed)
		field, packed = packed[4:end], packed[end:]
		return field
	}
	for len(packed) > 0 {
		change := client.Change{Kind: client.ChangeUpdate, Key: readField(), Value: readField(), OldValue: readField()}
		if len(change.Value) == 0 {
			change.Kind = client.ChangeDelete
		} else if len(change.OldValue) == 0 {
			change.Kind = client.ChangeAdd
		}
		f.batch.Changes = append(f.batch.Changes, change)
	}
}

// deliverBatch passes on the added changes, which complete generation unless that is empty.
func (f *shardFollower) deliverBatch(ctx context.Context, generation string) (err error) {
	f.batch.PreviousCursor, f.batch.Done = f.batch.Cursor, generation != ""
	if f.batch.Done {
		f.batch.Cursor = client.Cursor(generation)
		f.batch.Position.Generation, err = strconv.ParseUint(generation, 10, 64)
	}
	err = cmp.Or(err, f.handler(ctx, &f.batch))
	clear(f.batch.Changes)
	f.batch.Changes = f.batch.Changes[:0]
	return err
}
