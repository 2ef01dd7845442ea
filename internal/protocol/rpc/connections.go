package rpc

import (
	"maps"
	"net"
	"sync"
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
// maxCount others are open.
func LimitConnections(listener net.Listener, maxCount int, onRefusal func()) *LimitedListener {
	return &LimitedListener{Listener: listener, maxCount: maxCount, onRefusal: onRefusal, connections: map[addressPair]net.Conn{}}
}

type addressPair struct{ local, remote string }

// LimitedListener is the listener of LimitConnections.
type LimitedListener struct {
	net.Listener
	maxCount  int
	onRefusal func()

	mutex sync.Mutex // Guards the fields below.
	// connections holds every open connection. Closed ones are removed when its length reaches pruneCount.
	connections map[addressPair]net.Conn
	pruneCount  int
}

func (l *LimitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.addConnection(connection) {
			limitRetransmissionBackoff(connection)
			return connection, nil
		}
		l.onRefusal()
		_ = connection.Close()
	}
}

func (l *LimitedListener) addConnection(connection net.Conn) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.pruneCount {
		maps.DeleteFunc(l.connections, func(_ addressPair, connection net.Conn) bool { return IsClosed(connection) })
		l.pruneCount = min(2*len(l.connections), l.maxCount)
	}
	if len(l.connections) >= l.maxCount {
		return false
	}
	l.connections[addressPair{connection.LocalAddr().String(), connection.RemoteAddr().String()}] = connection
	return true
}

// FindConnection returns the accepted connection with these addresses, which may be closed, or nil.
func (l *LimitedListener) FindConnection(local, remote net.Addr) net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections[addressPair{local.String(), remote.String()}]
}
