package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCloseSavesTheWritesOfCallbacks(t *testing.T) {
	runVirtualCluster(t, 4, func(t *testing.T, f *fakeCluster) {
		const writeCount = 100
		client := f.newClient(t, Config{})
		for index := range writeCount {
			require.NoError(t, client.PutAsync(t.Context(), fmt.Append(nil, "first/", index), nil, func(WriteResult, error) {
				time.Sleep(time.Millisecond) // Close has begun.
				if index == 0 {
					f.runLocked(func() { f.defersRequests = true })
					time.AfterFunc(time.Second, func() { f.runLocked(func() { f.defersRequests = false }) })
				}
				assert.NoError(t, client.PutAsync(t.Context(), fmt.Append(nil, "second/", index), nil, nil))
			}))
		}
		require.NoError(t, client.Close())
		require.Len(t, f.getContents(), 2*writeCount)
	})
}

func TestCloseSavesOrRefusesEachWriteOfAnEndlessChain(t *testing.T) {
	runVirtualCluster(t, 4, func(t *testing.T, f *fakeCluster) {
		client, acceptedCount, refusals := f.newClient(t, Config{}), 0, make(chan error, 1)
		var writeNext func(WriteResult, error)
		writeNext = func(WriteResult, error) {
			err := client.PutAsync(t.Context(), fmt.Append(nil, acceptedCount), nil, nil)
			if err == nil {
				acceptedCount++
				err = client.PutAsync(t.Context(), []byte("chain"), nil, writeNext)
			}
			if err != nil {
				refusals <- err
			}
		}
		writeNext(WriteResult{}, nil)
		require.NoError(t, client.Close())
		require.ErrorIs(t, receive(t, refusals), ErrUnavailable)
		require.Len(t, f.getContents(), 1+acceptedCount)
	})
}
