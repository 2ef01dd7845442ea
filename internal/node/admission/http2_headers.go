package admission

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// The framing of RFC 9113.
const (
	http2PrefaceBytes, http2FrameHeaderBytes = 24, 9
	http2Headers, http2Continuation          = 1, 9
	http2EndHeaders                          = 4
	// http2MinFrameBytes is the least limit on a frame. net/http keeps a buffer of the largest that it has read.
	http2MinFrameBytes = 16 << 10
)

const (
	// headerBlockExpansionFactor is the memory per byte of a header block, in which one byte can name a whole field.
	headerBlockExpansionFactor = 64
	// maxHeaderBlockBytes is the most that net/http holds of a block, given its limit on the decoded size.
	maxHeaderBlockBytes = 4 * http.DefaultMaxHeaderBytes
)

// ServeHTTP2 makes the unfinished header blocks of server's HTTP/2 connections reserve memory. ChargeHeaders cannot see
// them, since they may begin while another request runs. net/http reads TLS itself, so each such connection passes, as
// plaintext, to a second server with the same settings. The result stops that one.
func (b *Budget) ServeHTTP2(server *http.Server) (stop func()) {
	listener := &handoverListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	inner := &http.Server{
		ReadHeaderTimeout: server.ReadHeaderTimeout, IdleTimeout: server.IdleTimeout, ErrorLog: server.ErrorLog, Protocols: &http.Protocols{},
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: server.HTTP2.MaxConcurrentStreams, MaxReadFrameSize: http2MinFrameBytes},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(server.ConnContext(ctx, connection), tlsStateKey{}, &connection.(*http2Connection).tlsState)
		},
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			request.TLS = request.Context().Value(tlsStateKey{}).(*tls.ConnectionState)
			if request.Method == http.MethodGet || request.Method == http.MethodHead {
				_ = request.Body.Close() // net/http would buffer an unread body for as long as a stream lasts.
			}
			server.Handler.ServeHTTP(response, request)
		}),
	}
	inner.Protocols.SetUnencryptedHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, encrypted *tls.Conn, _ http.Handler) {
		HandleConnectionState(encrypted, http.StateActive)
		connection := &http2Connection{Conn: encrypted, tlsState: encrypted.ConnectionState(), budget: b, skippedBytes: http2PrefaceBytes, closed: make(chan struct{})}
		select {
		case listener.connections <- connection:
			<-connection.closed
		case <-listener.closed:
		}
	}}
	shutdownContext, cancelShutdown := context.WithCancel(context.Background())
	server.RegisterOnShutdown(func() { _ = inner.Shutdown(shutdownContext) }) // server waits for the same connections.
	go func() { _ = inner.Serve(listener) }()                                 // It ends only when listener closes.
	return func() {
		cancelShutdown()
		_ = inner.Close()
	}
}

type tlsStateKey struct{}

// handoverListener accepts connections that another server has accepted.
type handoverListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *handoverListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoverListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *handoverListener) Addr() net.Addr { return &net.TCPAddr{} }

// http2Connection follows the frame headers in the bytes that are read from it.
type http2Connection struct {
	net.Conn
	tlsState tls.ConnectionState
	budget   *Budget
	closed   chan struct{}

	// skippedBytes precede the next frame header, of which frameHeaderBytes have arrived.
	skippedBytes, frameHeaderBytes int
	frameHeader                    [http2FrameHeaderBytes]byte
	// endsBlock is true if the current frame is the last of a header block.
	endsBlock bool

	mutex sync.Mutex // Guards the fields below.
	// account is nil between header blocks. It has one transfer, so it can be evicted.
	account       *Account
	reservedBytes int
	isClosed      bool
}

func (c *http2Connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if refusal := c.scanFrames(buffer[:byteCount]); refusal != nil {
		_ = c.Close()
		return 0, refusal
	}
	return byteCount, err
}

func (c *http2Connection) scanFrames(data []byte) error {
	for len(data) > 0 {
		if c.skippedBytes > 0 {
			byteCount := min(c.skippedBytes, len(data))
			c.skippedBytes, data = c.skippedBytes-byteCount, data[byteCount:]
		} else {
			byteCount := copy(c.frameHeader[c.frameHeaderBytes:], data)
			c.frameHeaderBytes, data = (c.frameHeaderBytes+byteCount)%http2FrameHeaderBytes, data[byteCount:]
			if c.frameHeaderBytes > 0 {
				return nil
			}
			if err := c.beginFrame(); err != nil {
				return err
			}
		}
		if c.endsBlock && c.skippedBytes == 0 {
			c.endsBlock = false
			c.mutex.Lock()
			c.releaseBlock()
			c.mutex.Unlock()
		}
	}
	return nil
}

// beginFrame reserves memory for a frame that leaves its header block unfinished. The last one is decoded only once it is whole.
func (c *http2Connection) beginFrame() error {
	frameType, flags := c.frameHeader[3], c.frameHeader[4]
	c.skippedBytes = int(c.frameHeader[0])<<16 | int(c.frameHeader[1])<<8 | int(c.frameHeader[2])
	isHeaderFrame := frameType == http2Headers || frameType == http2Continuation
	if c.endsBlock = isHeaderFrame && flags&http2EndHeaders != 0; c.endsBlock || !isHeaderFrame {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount := min(c.skippedBytes*headerBlockExpansionFactor, maxHeaderBlockBytes-c.reservedBytes)
	if c.isClosed || byteCount == 0 {
		return nil
	}
	ctx := newConnectionContext(c)
	if c.account == nil {
		c.account = c.budget.OpenAccount(ctx, nil)
		c.account.BeginTransfer(0)
	}
	c.reservedBytes += byteCount
	return c.account.Reserve(ctx, Bulk, byteCount, 0)
}

// releaseBlock requires the mutex.
func (c *http2Connection) releaseBlock() {
	if c.account != nil {
		c.account.EndTransfer(0)
		c.account.Close()
	}
	c.account, c.reservedBytes = nil, 0
}

func (c *http2Connection) Close() error {
	c.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		c.releaseBlock()
		defer close(c.closed)
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}
