package network

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const address = "127.0.0.1:1000"

// fixture is a connection from party 0 to party 1.
type fixture struct {
	*Network
	clientHost, serverHost *Host
	client, server         net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, *fixture)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &fixture{Network: New()}
		f.clientHost, f.serverHost = f.AddHost(0), f.AddHost(1)
		listener, err := f.serverHost.Listen(address)
		require.NoError(t, err)
		f.client, err = f.clientHost.Dial(t.Context(), address)
		require.NoError(t, err)
		f.server, err = listener.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := connection.Write([]byte(text))
	require.NoError(t, err)
}

// readForOneSecond returns a nil error at the end of the stream.
func readForOneSecond(t *testing.T, connection net.Conn) (string, error) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
	data, err := io.ReadAll(connection)
	return string(data), err
}

func assertRead(t *testing.T, connection net.Conn, expectedText string, expectedErr error) {
	text, err := readForOneSecond(t, connection)
	assert.Equal(t, expectedText, text)
	assert.ErrorIs(t, err, expectedErr)
}

func TestWriterWaitsForTheReaderAndLossKeepsTheOrder(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.SetLoss(0, 30)
		expected := bytes.Repeat([]byte("0123456789"), bufferBytes)
		written := make(chan error, 1)
		go func() {
			_, err := io.CopyBuffer(f.client, struct{ io.Reader }{bytes.NewReader(expected)}, make([]byte, 4099))
			written <- err
			_ = f.client.Close()
		}()
		time.Sleep(time.Minute)
		require.Empty(t, written)
		actual, err := io.ReadAll(f.server)
		require.NoError(t, err)
		require.NoError(t, <-written)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestOneWayPartitionHoldsDataAndTheClose(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		writeText(t, f.client, "before")
		time.Sleep(time.Millisecond)
		f.Block([]int{0}, []int{1})
		writeText(t, f.client, "during")
		writeText(t, f.server, "reverse")
		assertRead(t, f.client, "reverse", os.ErrDeadlineExceeded)
		f.clientHost.CloseSockets()
		assertRead(t, f.server, "before", os.ErrDeadlineExceeded)
		_, err := f.clientHost.Dial(t.Context(), address)
		assert.ErrorContains(t, err, "no TCP handshake")
		f.Heal()
		assertRead(t, f.server, "during", nil)
		_, err = f.server.Write([]byte("late"))
		assert.ErrorIs(t, err, syscall.EPIPE)
	})
}

func TestResetDiscardsBlockedData(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.Isolate(0)
		writeText(t, f.client, "abandoned")
		require.NoError(t, f.client.(*connection).SetLinger(0))
		require.NoError(t, f.client.Close())
		f.Heal()
		assertRead(t, f.server, "", syscall.ECONNRESET)
	})
}

func TestHostWithoutPowerIsSilent(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.serverHost.CutPower()
		assertRead(t, f.client, "", os.ErrDeadlineExceeded)
		_, err := f.clientHost.Dial(t.Context(), address)
		assert.ErrorContains(t, err, "no TCP handshake")
		f.serverHost.RestorePower()
		assertRead(t, f.client, "", syscall.ECONNRESET)
		_, err = f.clientHost.Dial(t.Context(), address)
		assert.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
