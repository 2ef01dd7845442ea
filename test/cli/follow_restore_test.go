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

func TestRestartedFollowClearsTheShardsThatARestoreRemoves(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	original, replacement := s.withEmptyCluster(2), s.withEmptyCluster(1)
	replacement.runCommand("put", "restored", "1")
	arguments := []string{"follow", "--name=archive", "--allow-resnapshot"}
	process := original.startStream(arguments...)
	for range 2 {
		process.readUntil(func(line map[string]any) bool {
			if line["snapshot_end"] == true {
				arguments = append(arguments, fmt.Sprint("--cursor=", line["cursor"]))
			}
			return line["snapshot_end"] == true
		})
	}
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	process = replacement.startStream(arguments...)
	isCleared := false
	process.readUntil(func(line map[string]any) bool {
		isCleared = isCleared || line["shard"] == 1.0 && line["snapshot_end"] == true
		return line["key"] == "restored"
	})
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	require.True(t, isCleared)
}
