package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const pollInterval = 50 * time.Millisecond

// startServer returns once the server accepts connections. It calls abort if the server exits or exceeds its memory limit.
func startServer(ctx context.Context, c config, directory string, abort context.CancelCauseFunc) (*localcluster.Process, string, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, "", err
	}
	port, reservation, err := localcluster.ReservePort()
	if err != nil {
		return nil, "", err
	}
	defer reservation.Close()
	address, node := fmt.Sprintf("127.0.0.1:%d", port), localcluster.Node{LogPath: filepath.Join(directory, "server.log")}
	environment := []string{fmt.Sprint("GOMEMLIMIT=", int64(c.maxServerMemory)*3/4), "GOGC=400"}
	server, err := localcluster.StartProcess([]string{executable, serveSubcommand, c.system, directory, address}, environment, node.LogPath, func(cause error) {
		abort(fmt.Errorf("the server exited (%w); its log ends with:\n%s", cause, node.ReadLogTail()))
	})
	if err != nil {
		return nil, "", err
	}
	go func() {
		for wait.Sleep(ctx, pollInterval) {
			server.EnforceMemoryLimit(int64(c.maxServerMemory))
		}
	}()
	for wait.Sleep(ctx, pollInterval) {
		if connection, err := net.Dial("tcp", address); err == nil {
			return server, address, connection.Close()
		}
	}
	server.Kill()
	return nil, "", ctx.Err()
}
