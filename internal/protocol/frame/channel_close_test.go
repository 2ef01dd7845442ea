package frame

import (
	"errors"
	"io"
	"testing"
)

func TestSendsFailBeforeTheReceiverHasTheError(t *testing.T) {
	for name, end := range map[string]func(*Channel, error){"close": (*Channel).Close, "finish": (*Channel).Finish} {
		t.Run(name, func(t *testing.T) {
			forEachTransport(t, func(t *testing.T, client, server *testEnd) {
				channel, _ := openChannels(t, client, server, 1, nil)
				// The receiving direction cannot end while its mutex is held.
				channel.mutex.Lock()
				defer channel.mutex.Unlock()
				go end(channel, io.EOF)
				waitUntil(t, func() bool { return errors.Is(channel.Send(nil, false), io.EOF) })
			})
		})
	}
}
