package admission

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"

	"google.golang.org/grpc/peer"
)

const (
	// unchargedHeaderBytes covers a TLS handshake and usual headers.
	unchargedHeaderBytes = 16 << 10
	// headerReadBytes bounds a read between requests, and so how far TLS reads beyond a record.
	headerReadBytes = 4 << 10
	// possibleBodyBytes is how much of a body TLS may read before net/http sees the end of the headers: a record and one read.
	possibleBodyBytes = 17<<10 + headerReadBytes
	// headerExpansionFactor is the memory that net/http takes per byte of short header lines.
	headerExpansionFactor = 24
	// headerFieldBytes covers the parsed form of a header field, without its text.
	headerFieldBytes = 128
)

// ChargeHeaders returns a TCP listener whose connections reserve memory for what they receive between requests, which
// net/http parses before any credential is checked. A read whose reservation does not fit fails, which closes the
// connection. The server's ConnState must be HandleConnectionState.
func (b *Budget) ChargeHeaders(listener net.Listener) net.Listener {
	return headerListener{listener, b}
}

type headerListener struct {
	net.Listener
	budget *Budget
}

func (l headerListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerConnection{streamConnection: connection.(streamConnection), budget: l.budget}, nil
}

// streamConnection has the methods of *net.TCPConn that net/http and the socket statistics use.
type streamConnection interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type headerConnection struct {
	streamConnection
	budget *Budget

	mutex       sync.Mutex // Guards the fields below.
	state       http.ConnState
	headerBytes int
	// account is nil until headerBytes exceeds unchargedHeaderBytes. It has one transfer, so it can be evicted.
	account *Account
}

func (c *headerConnection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	if c.isBetweenRequests() {
		buffer = buffer[:min(len(buffer), headerReadBytes)]
	}
	c.mutex.Unlock()
	byteCount, err := c.streamConnection.Read(buffer)
	// HTTP/2 may begin a read during one request, and end it with the body of the next.
	refusal := c.reserveHeaderBytes(min(byteCount, headerReadBytes))
	if refusal != nil {
		_ = c.Close() // A later read would continue behind the discarded bytes.
		return 0, refusal
	}
	return byteCount, err
}

// isBetweenRequests requires mutex.
func (c *headerConnection) isBetweenRequests() bool {
	return c.state == http.StateNew || c.state == http.StateIdle
}

func (c *headerConnection) reserveHeaderBytes(byteCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isBetweenRequests() {
		return nil
	}
	c.headerBytes += byteCount
	if c.headerBytes <= unchargedHeaderBytes {
		return nil
	}
	ctx := newConnectionContext(c)
	if c.account == nil {
		c.account = c.budget.OpenAccount(ctx, nil)
		c.account.BeginTransfer(0)
	}
	if c.headerBytes <= unchargedHeaderBytes+possibleBodyBytes {
		c.account.Charge(byteCount * headerExpansionFactor)
		return nil
	}
	return c.account.Reserve(ctx, Bulk, byteCount*headerExpansionFactor, 0)
}

// newConnectionContext returns a context for an account that the budget evicts by closing connection.
func newConnectionContext(connection net.Conn) context.Context {
	return peer.NewContext(context.Background(), &peer.Peer{Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr()})
}

// HandleConnectionState releases the reservation of a connection of ChargeHeaders once its headers have ended.
func HandleConnectionState(connection net.Conn, state http.ConnState) {
	encrypted, isEncrypted := connection.(*tls.Conn)
	if isEncrypted {
		connection = encrypted.NetConn()
	}
	c := connection.(*headerConnection)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.account != nil {
		c.account.EndTransfer(0)
		c.account.Close()
	}
	c.state, c.headerBytes, c.account = state, 0, nil
}

// GetHeaderBytes returns the memory of a request's parsed headers. The URI counts twice, since it is decoded into copies.
func GetHeaderBytes(request *http.Request) int {
	byteCount := 2*len(request.RequestURI) + len(request.Host) + len(request.Method)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	return byteCount
}

// TrackLargeHeaders makes the end of a response a transfer of its request's headers, if those are large. net/http keeps them
// until the client has accepted the response, also a refusal, and an HTTP/2 connection has many such requests.
func (b *Budget) TrackLargeHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(response, request)
		byteCount := GetHeaderBytes(request)
		if byteCount <= unchargedHeaderBytes {
			return
		}
		account := b.OpenAccount(request.Context(), nil)
		account.BeginTransfer(byteCount)
		defer account.EndTransfer(byteCount)
		_ = http.NewResponseController(response).Flush() // Nothing can be reported to a reader that is gone.
	})
}
