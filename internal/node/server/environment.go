package server

import (
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// Environment is the filesystem and the network of a node. All I/O of its data and its connections goes through it.
type Environment struct {
	// FS holds the data directory and the marker directory.
	FS vfs.FS
	// ExchangePaths atomically swaps two entries of FS. Only the migration of an earlier data directory calls it.
	ExchangePaths func(first, second string) error
	// ResizeFile, which may be nil, creates or changes a file of FS so that it has byteCount allocated bytes.
	ResizeFile func(path string, byteCount int64) error
	// Listen opens a TCP listener on address (host:port). Its connections implement CloseWrite and syscall.Conn.
	Listen func(address string) (net.Listener, error)
	Dial   rpc.Dialer
	// Host, GetDirectoryID and GetFileSize, which may be nil, are as in raftlog.Config.
	Host           raftlog.HostIdentity
	GetDirectoryID func(path string) string
	GetFileSize    func(path string) (int64, error)
	// ReadCPUTimes, which may be nil, lets catch-ups use the idle cores.
	ReadCPUTimes func() (admission.CPUTimes, error)
}

// newSystemEnvironment returns the environment of the operating system. A nil sourceAddress dials from any local address.
func newSystemEnvironment(sourceAddress net.IP) *Environment {
	listen := func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	return &Environment{FS: vfs.Default, ExchangePaths: exchangePaths, ResizeFile: resizeFile,
		Listen: listen, Dial: rpc.NewDialer(sourceAddress), Host: readHostIdentity(), GetDirectoryID: getDirectoryID,
		GetFileSize: raftlog.GetSystemFileSize, ReadCPUTimes: readCPUTimes}
}
