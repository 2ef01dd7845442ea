package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestLoopThroughADoorbellContextEndsBesideOutsideWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		observer := startWatch(t, client, WatchOptions{})
		errLimitExceeded := fmt.Errorf("the chain has more than %d write-backs", wire.MaxDepth)
		writeBackCount := 0
		err := client.Watch(t.Context(), WatchOptions{}, func(ctx context.Context, _ []Doorbell) error {
			writeBackCount++
			switch {
			case GetDepth(ctx) > wire.MaxDepth:
				return ErrWriteLoop
			case writeBackCount > wire.MaxDepth:
				return errLimitExceeded
			}
			value := strconv.Itoa(writeBackCount)
			_, err := client.Put(ctx, []byte("counter"), []byte(value))
			observer.waitForWrite(t, putValue(t, client, "outside", value))
			return err
		})
		var violation error
		if !errors.Is(err, ErrWriteLoop) {
			require.ErrorIs(t, err, errLimitExceeded)
			violation = err
		}
		knownbug.ExpectFailure(t, "K27", violation)
	})
}
