package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeBytes(data []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}
}

func writeUntilError(writer io.Writer) error {
	_, err := io.Copy(writer, rand.NewChaCha8([32]byte{}))
	return err
}

// discardSnapshots returns a channel with the result of reading each body.
func discardSnapshots(receiver *testNode) <-chan error {
	results := make(chan error, 1)
	receiver.setSnapshotReceiver(func(_ []byte, body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		results <- err
		return err
	})
	return results
}

func TestSnapshotOverSlowNetwork(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		network.setConditions(networkConditions{bytesPerSecond: 16 << 10})
		expected := make([]byte, 5<<20+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		var actualHeader, actual []byte
		receiver.setSnapshotReceiver(func(header []byte, body io.Reader) (err error) {
			actualHeader = header
			actual, err = io.ReadAll(body)
			// A slow fsync is not a stall.
			time.Sleep(time.Minute)
			return err
		})
		err := sender.SendSnapshot(t.Context(), 2, []byte("header"), writeBytes(expected))
		require.NoError(t, err)
		require.Equal(t, "header", string(actualHeader))
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestStalledSnapshotFailsAtBothEnds(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		network.setConditions(networkConditions{bytesPerSecond: 1 << 20})
		time.AfterFunc(time.Second, func() { network.setConditions(networkConditions{partitioned: true}) })
		results, start := discardSnapshots(receiver), time.Now()
		err := sender.SendSnapshot(t.Context(), 2, nil, writeUntilError)
		require.ErrorIs(t, err, ErrStalled)
		require.Error(t, <-results)
		require.Less(t, time.Since(start), 2*sender.config.SnapshotStallTimeout)
	})
}

func TestIncompleteSnapshotIsNeverEOF(t *testing.T) {
	errSource := errors.New("source failed")
	for name, interrupt := range map[string]func(sender, receiver *testNode, cancel func()) error{
		"writer error":    func(_, _ *testNode, _ func()) error { return errSource },
		"writer EOF":      func(_, _ *testNode, _ func()) error { return io.EOF },
		"cancellation":    func(_, _ *testNode, cancel func()) error { cancel(); return nil },
		"sender closed":   func(sender, _ *testNode, _ func()) error { sender.Close(); return nil },
		"receiver closed": func(_, receiver *testNode, _ func()) error { receiver.Close(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, _ *fakeNetwork, sender, receiver *testNode) {
				results := discardSnapshots(receiver)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				err := sender.SendSnapshot(ctx, 2, nil, func(writer io.Writer) error {
					_, _ = writer.Write(make([]byte, 1<<20))
					time.Sleep(time.Second)
					defer time.Sleep(time.Second)
					return interrupt(sender, receiver, cancel)
				})
				require.Error(t, err)
				require.Error(t, <-results)
			})
		})
	}
}

func TestReceiverEndsSnapshotEarly(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *fakeNetwork, sender, receiver *testNode) {
		receiver.setSnapshotReceiver(func([]byte, io.Reader) error { return errors.New("unknown replica") })
		err := sender.SendSnapshot(t.Context(), 2, nil, writeUntilError)
		require.ErrorContains(t, err, "unknown replica")

		receiver.setSnapshotReceiver(func([]byte, io.Reader) error { return nil })
		require.NoError(t, sender.SendSnapshot(t.Context(), 2, nil, writeUntilError))
	})
}
