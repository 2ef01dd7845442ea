package sendlimit

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestOnlyTheOldestStallsBeyondTheLimitAreClosed(t *testing.T) {
	const heldBytes = 1 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connections, connectionsByAddress := map[string]net.Conn{}, map[net.Addr]net.Conn{}
	for _, name := range []string{"idle", "reading", "first", "second", "third"} {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		connections[name], connectionsByAddress[connection.LocalAddr()] = connection, connection
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		limiter := NewLimiter(Config{
			MaxStalledBytes: 2 * (heldBytes + streamOverheadBytes), Logger: slog.New(slog.DiscardHandler),
			FindConnection: func(local, _ net.Addr) net.Conn { return connectionsByAddress[local] },
		})
		beginWrite := func(name string, byteCount, queuedBytes int) *Stream {
			stream := limiter.NewStream(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: connections[name].LocalAddr()}), func() int { return queuedBytes })
			stream.BeginWrite(byteCount)
			return stream
		}
		beginWrite("idle", 10*heldBytes, 10*heldBytes).EndWrite(10 * heldBytes)
		reading := beginWrite("reading", 10*heldBytes, 0)
		requireClosedAfterOneSecond := func(expected ...string) {
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				reading.BeginWrite(1)
				reading.EndWrite(1)
			}
			var actual []string
			for name, connection := range connections {
				if rpc.IsClosed(connection) {
					actual = append(actual, name)
				}
			}
			require.ElementsMatch(t, expected, actual)
		}
		for _, name := range []string{"first", "second"} {
			beginWrite(name, heldBytes, 0)
			requireClosedAfterOneSecond()
		}
		third := beginWrite("third", 0, heldBytes)
		requireClosedAfterOneSecond("first")
		require.Equal(t, limiter.config.MaxStalledBytes, limiter.GetStalledBytes())

		// The write on a closed connection never ends.
		require.NoError(t, connections["second"].Close())
		third.EndWrite(0)
		reading.EndWrite(10 * heldBytes)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, limiter.GetStalledBytes())
		require.EqualValues(t, 1, limiter.GetDisconnectCount())
		require.False(t, limiter.isCheckScheduled)
	})
}
