//go:build cluster

package operations

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// dropIncomingPackets makes the socket's kernel acknowledge nothing, like a machine that has lost power.
func dropIncomingPackets(t *testing.T, connection net.Conn) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
}

func TestHTTPMemberOnALostMachineLosesItsShards(t *testing.T) {
	log := newEventLog(startCluster(t, localcluster.Config{ShardCount: 12}))
	log.isFenced = true
	log.startGoMember("a")
	for _, parameters := range []string{"", "&member=fixed"} {
		log.waitForBalance("a")
		connection, err := net.Dial("tcp", log.Nodes()[0].HTTPAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "GET /v1/follow?group=billing&prefix=events/&fenced_sink=true%s HTTP/1.1\r\nHost: localhost\r\n\r\n", parameters)
		require.NoError(t, err)
		go func() { _, _ = io.Copy(io.Discard, connection) }()
		log.waitUntil(func(collect *assert.CollectT) {
			log.mutex.Lock()
			defer log.mutex.Unlock()
			assert.Len(collect, log.shardsByMember["a"], 6)
		})
		dropIncomingPackets(t, connection)
		lostAt := time.Now()
		log.writeAndAwaitEvents()
		t.Logf("the shards were read again after %s", time.Since(lostAt))
	}
}
