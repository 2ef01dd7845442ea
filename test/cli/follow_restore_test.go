package cli_test

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startForwarder returns an address whose connections lead to the address in target.
func (s shell) startForwarder(target *atomic.Value) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	s.Cleanup(func() { _ = listener.Close() })
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			outgoing, err := net.Dial("tcp", target.Load().(string))
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go copyBytes(incoming, outgoing)
			go copyBytes(outgoing, incoming)
		}
	}()
	return listener.Addr().String()
}

func TestRunningFollowClearsTheShardsThatARestoreRemoves(t *testing.T) {
	for _, argument := range []string{"--name=archive", "--group=archive"} {
		s := shell{T: t, directory: t.TempDir()}
		original, replacement := s.withEmptyCluster(2), s.withEmptyCluster(1)
		replacement.runCommand("put", "restored", "1")
		var target atomic.Value
		target.Store(original.cluster.Endpoints()[0])
		process := original.startStream("follow", argument, fmt.Sprint("--defer-confirmation=", argument == "--group=archive"), "--allow-resnapshot", "--endpoints", s.startForwarder(&target)+","+s.startForwarder(&target))
		for range 2 {
			process.readUntil(func(line map[string]any) bool { return line["snapshot_end"] == true })
		}
		target.Store(replacement.cluster.Endpoints()[0])
		original.cluster.Kill(0)
		isCleared := false
		process.readUntil(func(line map[string]any) bool {
			isCleared = isCleared || line["shard"] == 1.0 && line["snapshot_end"] == true
			return line["key"] == "restored"
		})
		require.Zero(t, process.stopProcess(syscall.SIGTERM))
		require.True(t, isCleared, argument)
	}
}
