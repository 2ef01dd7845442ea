package rpc

import (
	"net"
	"slices"
	"syscall"
)

// IsClosed reports whether this process has closed connection, which must be a socket. It makes no
// system call. gRPC needs the socket itself for its timeouts and pooled read buffers, so a wrapper that
// observes Close cannot be used.
func IsClosed(connection net.Conn) bool {
	socket, err := connection.(syscall.Conn).SyscallConn()
	return err != nil || socket.Control(func(uintptr) {}) != nil
}

// LimitConnections returns a TCP listener that calls onRefusal and closes a new connection while
// maxCount others are open. Only one goroutine may call its Accept.
func LimitConnections(listener net.Listener, maxCount int, onRefusal func()) net.Listener {
	return &limitedListener{Listener: listener, maxCount: maxCount, onRefusal: onRefusal}
}

type limitedListener struct {
	net.Listener
	maxCount  int
	onRefusal func()
	// connections holds every open connection. Closed ones are removed when its length reaches pruneCount.
	connections []net.Conn
	pruneCount  int
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if len(l.connections) >= l.pruneCount {
			l.connections = slices.DeleteFunc(l.connections, IsClosed)
			l.pruneCount = min(2*len(l.connections), l.maxCount)
		}
		if len(l.connections) < l.maxCount {
			l.connections = append(l.connections, connection)
			return connection, nil
		}
		l.onRefusal()
		_ = connection.Close()
	}
}
