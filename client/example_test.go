package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"

	"github.com/fourwinds-freight/rootdiff/client"
)

// These examples need a cluster, such as the one that "rootdiff dev" starts, so they are only compiled.

func Example() {
	ctx := context.Background()
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	key := []byte("{depot-7}parcel/123")
	if _, err := store.Put(ctx, key, []byte("loaded"), client.IfAbsent()); err != nil && !errors.Is(err, client.ErrConditionFailed) {
		log.Print(err)
		return
	}
	record, err := store.Get(ctx, key)
	fmt.Println(string(record.Value), err)
}

func ExampleClient_Follow() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}, ConsumerName: "dock-display"})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	// A durable consumer keeps both maps in one database and updates them in one transaction.
	parcels, cursors := map[string]string{}, map[uint32]client.Cursor{}
	err = store.Follow(context.Background(), client.FollowOptions{
		Prefixes:    [][]byte{[]byte("{depot-7}")},
		LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) { return maps.Clone(cursors), nil },
	}, func(_ context.Context, batch *client.Batch) error {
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
		return nil
	})
	log.Print(err)
}
