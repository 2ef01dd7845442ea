package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/fourwinds-freight/rootdiff/client"
)

func Example() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: getEndpoints()}) // Such as []string{"127.0.0.1:7400"}.
	checkError(err)
	defer store.Close()

	key := []byte("parcel/1042")
	_, err = store.Put(ctx, key, []byte("loaded"))
	checkError(err)
	record, err := store.Get(ctx, key)
	checkError(err)
	fmt.Println(string(record.Value))

	_, err = store.Delete(ctx, key)
	checkError(err)
	_, err = store.Get(ctx, key)
	fmt.Println(errors.Is(err, client.ErrNotFound))
	// Output:
	// loaded
	// true
}

// A compare-and-swap fails if the value differs from the one that was read.
func ExampleIfValueHash() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	key := []byte("dock/4")
	_, err := store.Put(ctx, key, []byte("free"))
	checkError(err)
	record, err := store.Get(ctx, key)
	checkError(err)
	for _, truck := range []string{"truck-1", "truck-2"} {
		_, err := store.Put(ctx, key, []byte(truck), client.IfValueHash(record.ValueHash))
		if errors.Is(err, client.ErrConditionFailed) {
			fmt.Println(truck, "must wait")
			continue
		}
		checkError(err)
		fmt.Println(truck, "has the dock")
	}
	// Output:
	// truck-1 has the dock
	// truck-2 must wait
}

// An event and a status are written together, and only once. The tag {FW7} puts both keys in one shard.
func ExampleClient_Batch() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	operations := []client.Operation{
		{Kind: client.OperationPut, Key: []byte("deliveries/{FW7}"), Value: []byte("acme"), Condition: client.ConditionAbsent},
		{Kind: client.OperationPut, Key: []byte("parcels/{FW7}/status"), Value: []byte("delivered")},
	}
	_, err := store.Batch(ctx, operations)
	checkError(err)
	_, err = store.Batch(ctx, operations)
	fmt.Println(errors.Is(err, client.ErrConditionFailed))
	// Output: true
}

func ExampleClient_PutAsync() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	for index := range 1000 {
		checkError(store.PutAsync(ctx, fmt.Appendf(nil, "container/%03d", index), []byte("sealed"), nil))
	}
	checkError(store.Flush(ctx))
	for record, err := range store.Scan(ctx, client.ScanOptions{Prefix: []byte("container/"), AfterKey: []byte("container/997")}) {
		checkError(err)
		fmt.Printf("%s %s\n", record.Key, record.Value)
	}
	// Output:
	// container/998 sealed
	// container/999 sealed
}

// A diff is net: the status "delivered" is overwritten before the second root, so it does not appear.
func ExampleClient_Diff() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	key := []byte("parcel/2001")
	result, err := store.Put(ctx, key, []byte("loaded"))
	checkError(err)
	roots, err := store.ListShards(ctx, result.Shard)
	checkError(err)
	for _, status := range []string{"delivered", "returned"} {
		_, err = store.Put(ctx, key, []byte(status))
		checkError(err)
	}

	checkError(store.Diff(ctx, client.DiffOptions{Shard: result.Shard, From: roots[0].Cursor, OldValues: true}, func(page client.Page) error {
		for _, change := range page.Changes {
			fmt.Printf("%s: %s -> %s\n", change.Key, change.OldValue, change.Value)
		}
		return nil
	}))
	// Output: parcel/2001: loaded -> returned
}

// A consumer takes a snapshot, goes offline, and then catches up from its stored cursors.
func ExampleClient_Follow() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	// A durable consumer keeps both maps in one database and updates them in one transaction.
	parcels, cursors := map[string]string{}, map[uint32]client.Cursor{}
	options := client.FollowOptions{
		Prefixes:    [][]byte{[]byte("{oslo}/")},
		LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) { return maps.Clone(cursors), nil },
	}
	for _, status := range []string{"received", "loaded"} {
		result, err := store.Put(ctx, []byte("{oslo}/FW1"), []byte(status))
		checkError(err)

		checkError(store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
			if cursors[batch.Shard] != batch.PreviousCursor {
				return errors.New("another instance moved the cursor")
			}
			for _, change := range batch.Changes {
				if change.Kind == client.ChangeDelete {
					delete(parcels, string(change.Key))
				} else {
					parcels[string(change.Key)] = string(change.Value)
				}
			}
			cursors[batch.Shard] = batch.Cursor
			if batch.Done && batch.Position.Compare(result.Position) >= 0 {
				return client.StopFollow(nil) // A real consumer continues until ctx ends.
			}
			return nil
		}))
		fmt.Println(parcels)
	}
	// Output:
	// map[{oslo}/FW1:received]
	// map[{oslo}/FW1:loaded]
}

// A consumer that reacts to its own writes is stopped at write-back depth 32.
func ExampleClient_FollowChanges() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	key := []byte("{bergen}/counter")
	_, err := store.Put(ctx, key, nil)
	checkError(err)
	checkError(store.FollowChanges(ctx, client.FollowOptions{Prefixes: [][]byte{key}}, func(ctx context.Context, _ uint32, change *client.Change) error {
		// The handler's context marks the write as caused by change.
		_, err := store.Put(ctx, key, fmt.Appendf(nil, "%s+", change.Value))
		if errors.Is(err, client.ErrWriteLoop) {
			fmt.Println("the loop ended at depth", change.Depth)
			return client.StopFollow(nil)
		}
		return err
	}, nil))
	// Output: the loop ended at depth 32
}

func ExampleClient_GetWithProof() {
	ctx, store := context.Background(), newClient()
	defer store.Close()

	_, err := store.Put(ctx, []byte("customs/FW1"), []byte("cleared"))
	checkError(err)
	for _, key := range []string{"customs/FW1", "customs/FW2"} {
		// The value, or its absence, has been verified against record.Root.
		record, err := store.GetWithProof(ctx, []byte(key))
		checkError(err)
		fmt.Printf("%s %t %q\n", key, record.Found, record.Value)
	}
	// Output:
	// customs/FW1 true "cleared"
	// customs/FW2 false ""
}
