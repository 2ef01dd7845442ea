package security

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// delayedLink holds back what a client sends, even after the client has closed the connection.
type delayedLink struct {
	mutex       sync.Mutex
	connections []*delayedConnection
	// abandoned gets a signal when the client closes a delayed connection.
	abandoned   chan struct{}
	onWriteHeld func()
}

type delayedConnection struct {
	net.Conn
	link        *delayedLink
	isDelayed   bool
	held        []byte
	isWriteHeld bool
}

func (l *delayedLink) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(l.connections, &delayedConnection{Conn: connection, link: l})
	return l.connections[len(l.connections)-1], nil
}

// delayOpenConnections returns the function that delivers what each has held, up to its first write.
func (l *delayedLink) delayOpenConnections(t *testing.T) (deliver func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delayed := l.connections
	for _, connection := range delayed {
		connection.isDelayed = true
		t.Cleanup(func() { _ = connection.Conn.Close() })
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, connection := range delayed {
			_, _ = connection.Conn.Write(connection.held)
		}
	}
}

// delayedValueBytes exceeds the other messages of an idle connection, and fits in one TLS record.
const delayedValueBytes = 600

func (c *delayedConnection) Write(data []byte) (int, error) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if !c.isDelayed {
		return c.Conn.Write(data)
	}
	if !c.isWriteHeld {
		c.held, c.isWriteHeld = append(c.held, data...), len(data) >= delayedValueBytes
		if c.isWriteHeld {
			c.link.onWriteHeld()
		}
	}
	return len(data), nil
}

func (c *delayedConnection) Close() error {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if c.isDelayed {
		wait.Notify(c.link.abandoned)
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestDelayedWriteOfAWriteOnlyTokenOverwritesNothing(t *testing.T) {
	t.Parallel()
	c, key, link := startCluster(t), []byte("own/key"), &delayedLink{abandoned: make(chan struct{}, 1)}
	sender := c.createToken(t, "writer", "write", "own/")
	writer, err := client.New(client.Config{Endpoints: []string{c.nodes[0].GRPCAddress}, TLS: sender.loadTLS(t), Token: sender.token, Timeout: waitTimeout, Dial: link.dial})
	require.NoError(t, err)
	defer writer.Close()
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := writer.Put(t.Context(), key, []byte("first"))
		assert.NoError(collect, err)
	})

	// The caller gives up only once the write is sent. A deadline could pass before that.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	link.onWriteHeld = cancel
	deliver := link.delayOpenConnections(t)
	_, err = writer.Put(ctx, key, make([]byte, delayedValueBytes))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	<-link.abandoned
	_, err = writer.Put(t.Context(), key, []byte("acknowledged"))
	require.NoError(t, err)
	deliver()
	reader := c.nodes[0].newClient(t, c.admin)
	for range 20 {
		record, err := reader.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, "acknowledged", string(record.Value))
		time.Sleep(pollInterval)
	}
}
