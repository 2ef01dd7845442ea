package rpc

import (
	"container/list"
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
// maxCount others are open. Clients share a port with nodes or probes, and nothing tells them apart when
// they connect, so it accepts spareCount more connections, and IdentifyConnection applies maxCount to clients. When those
// are used up too, a new connection replaces the oldest one that is not identified.
func LimitConnections(listener net.Listener, maxCount, spareCount int, onRefusal func()) *LimitedListener {
	return &LimitedListener{Listener: listener, maxCount: maxCount, spareCount: spareCount, onRefusal: onRefusal,
		connections: map[addressPair]net.Conn{}, unidentified: map[net.Addr]*list.Element{}}
}

type addressPair struct{ local, remote string }

func getAddressPair(connection net.Conn) addressPair {
	return addressPair{connection.LocalAddr().String(), connection.RemoteAddr().String()}
}

// LimitedListener is the listener of LimitConnections.
type LimitedListener struct {
	net.Listener
	maxCount, spareCount int
	onRefusal            func()

	mutex sync.Mutex // Guards the fields below.
	// connections holds every open connection. Closed ones are removed when its length reaches pruneCount.
	connections map[addressPair]net.Conn
	pruneCount  int
	// unidentifiedQueue has those of connections that await IdentifyConnection, oldest first, and unidentified
	// their elements by the identity of RemoteAddr.
	unidentifiedQueue list.List
	unidentified      map[net.Addr]*list.Element
	isClosed          bool
}

func (l *LimitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		excess := l.addConnection(connection)
		if excess == connection && !l.hasClosed() {
			l.onRefusal()
		}
		if excess != nil {
			_ = excess.Close()
		}
		if excess != connection {
			limitRetransmissionBackoff(connection)
			return connection, nil
		}
	}
}

// addConnection returns the connection to close, which may be connection itself, or nil.
func (l *LimitedListener) addConnection(connection net.Conn) (excess net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return connection
	}
	if len(l.connections) >= l.pruneCount {
		l.pruneConnections()
	}
	if len(l.connections) >= l.maxCount+l.spareCount {
		oldest := l.unidentifiedQueue.Front()
		if oldest == nil {
			return connection
		}
		excess = oldest.Value.(net.Conn)
		l.removeConnection(excess)
	}
	addresses := getAddressPair(connection)
	closed := l.connections[addresses]
	if closed != nil {
		l.removeConnection(closed)
	}
	l.connections[addresses] = connection
	if l.spareCount > 0 {
		l.unidentified[connection.RemoteAddr()] = l.unidentifiedQueue.PushBack(connection)
	}
	return excess
}

// pruneConnections requires the mutex, as do removeConnection and takeUnidentified.
func (l *LimitedListener) pruneConnections() {
	for _, connection := range l.connections {
		if IsClosed(connection) {
			l.removeConnection(connection)
		}
	}
	l.pruneCount = min(2*len(l.connections), l.maxCount+l.spareCount)
}

func (l *LimitedListener) removeConnection(connection net.Conn) {
	l.takeUnidentified(connection.RemoteAddr())
	delete(l.connections, getAddressPair(connection))
}

// takeUnidentified removes a connection from the queue. It returns nil if that is not there.
func (l *LimitedListener) takeUnidentified(remote net.Addr) net.Conn {
	element := l.unidentified[remote]
	if element == nil {
		return nil
	}
	delete(l.unidentified, remote)
	return l.unidentifiedQueue.Remove(element).(net.Conn)
}

// IdentifyConnection records an authenticated request on the connection whose RemoteAddr returned remote. If that is a
// client's first, and maxCount others are identified, it closes the connection and returns false.
func (l *LimitedListener) IdentifyConnection(remote net.Addr, isNode bool) (isOpen bool) {
	l.mutex.Lock()
	connection := l.takeUnidentified(remote)
	isAboveLimit := func() bool { return len(l.connections)-len(l.unidentified) > l.maxCount }
	isOpen = connection == nil || isNode || !isAboveLimit()
	if !isOpen {
		l.pruneConnections()
		isOpen = !isAboveLimit()
	}
	l.mutex.Unlock()
	if !isOpen {
		l.onRefusal()
		_ = connection.Close()
	}
	return isOpen
}

func (l *LimitedListener) hasClosed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isClosed
}

// CloseConnections closes the unidentified connections, with includesIdentified also the others, and every later one. gRPC and
// net/http would wait for a client that stays silent in its handshake, or that does not read the end of TLS.
func (l *LimitedListener) CloseConnections(includesIdentified bool) {
	var selected []net.Conn
	l.mutex.Lock()
	l.isClosed = true
	for _, connection := range l.connections {
		if includesIdentified || l.unidentified[connection.RemoteAddr()] != nil {
			selected = append(selected, connection)
		}
	}
	l.mutex.Unlock()
	for _, connection := range selected {
		_ = connection.Close()
	}
}

// FindConnection returns the accepted connection with these addresses, which may be closed, or nil.
func (l *LimitedListener) FindConnection(local, remote net.Addr) net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections[addressPair{local.String(), remote.String()}]
}
