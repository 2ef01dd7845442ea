//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func newProxy(t *testing.T, nodeURL string) http.Handler {
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(target)
}

func TestErrorOfAProxyIsNoRefusal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	proxy := newProxy(t, f.urls[0])
	runForEachLanguage(t, func(t *testing.T, l language) {
		for _, code := range []string{`"GatewayTimeout"`, `504`, `"not_found"`, `["internal"]`} {
			var hasFailed atomic.Bool
			proxyURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
				if hasFailed.Swap(true) {
					proxy.ServeHTTP(response, request)
					return
				}
				proxy.ServeHTTP(httptest.NewRecorder(), request)
				http.Error(response, `{"code":`+code+`,"message":"upstream timeout"}`, http.StatusGatewayTimeout)
			})
			d := l.startDriver(t, object{"endpoints": []string{proxyURL}})
			d.call(request{Call: "put", Key: []byte(l.name + code), Options: object{"if_absent": true}}, nil)
		}
	})
}

// On a slow link, a large request always exceeds its timeout.
func TestWriteRequestsShrinkAfterATimeout(t *testing.T) {
	t.Parallel()
	const maxRequestBytes = 200_000
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	proxy := newProxy(t, f.urls[0])
	runForEachLanguage(t, func(t *testing.T, l language) {
		var hasStalled atomic.Bool
		var hasShrunk atomic.Bool
		proxyURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // The node refuses an incomplete one.
			// Once one has shrunk, requests pass at any size, because fast responses make them grow again.
			if len(body) > maxRequestBytes && !hasShrunk.Load() {
				hasStalled.Store(true)
				<-request.Context().Done()
				return
			}
			hasShrunk.Store(hasStalled.Load())
			request.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(response, request)
		})
		// One tag keeps the writes in one lane.
		chain := newWriteChain(fmt.Sprintf("{%s}/", l.name), 100)
		padding := newPut("{"+l.name+"}-padding", string(bytes.Repeat([]byte("x"), maxRequestBytes/2)), nil)
		var writes []write
		for range 8 {
			writes = append(append(writes, padding), chain.drawWrites(100)...)
		}
		l.startDriver(t, object{"endpoints": []string{proxyURL}}).call(request{Call: "writer", PrefersText: true, Writes: writes}, nil)
		require.Equal(t, chain.contents, f.readContents(t, chain.prefix))
	})
}
