package security

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestTargetCursorWithWiderFilterIsDenied(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	sender, target := c.createToken(t, "tenant", "read", "a/"), c.nodes[0]
	target.waitForPath(t, sender, "/v1/shards/0/diff?prefix=a/")
	var cursor string
	options := client.DiffOptions{Prefixes: [][]byte{[]byte("a/"), []byte("b/")}}
	require.NoError(t, target.newClient(t, c.admin).Diff(newContext(t), options, func(page client.Page) error {
		cursor = string(page.Cursor)
		return nil
	}))
	assert.ErrorIs(t, target.callHTTP(t, sender, http.MethodGet, "/v1/shards/0/diff?prefix=a/&to="+cursor, ""), apierror.PermissionDenied)
	assert.ErrorIs(t, target.callHTTP(t, sender, http.MethodGet, "/v1/shards/0/ranges?prefix=a/&to="+cursor, ""), apierror.PermissionDenied)
}

func TestUploadThatOutlastsItsTokenIsUnauthenticated(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	sender, target := c.createToken(t, "writer", "read,write"), c.nodes[0]
	target.waitForPath(t, sender, "/v1/shards")
	body, bodyWriter := io.Pipe()
	isAuthenticated, statuses := make(chan struct{}), make(chan int, 1)
	ctx := httptrace.WithClientTrace(newContext(t), &httptrace.ClientTrace{Got100Continue: func() { close(isAuthenticated) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+target.HTTPAddress+"/v1/kv/key", body)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + sender.token}, "Expect": {"100-continue"}}
	go func() {
		defer close(statuses)
		response, err := (&http.Transport{TLSClientConfig: sender.loadTLS(t), DisableKeepAlives: true, ExpectContinueTimeout: time.Minute}).RoundTrip(request)
		if assert.NoError(t, err) {
			statuses <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	select {
	case <-isAuthenticated:
	case status := <-statuses:
		require.FailNow(t, "the request ended before its body", "status %d", status)
	}
	c.runAsAdmin(t, "token", "revoke", "writer", "--force")
	for range 30 { // A running request checks its token every second.
		_, _ = bodyWriter.Write([]byte("v"))
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, bodyWriter.Close())
	require.Equal(t, http.StatusUnauthorized, <-statuses)
}
