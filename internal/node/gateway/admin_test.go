package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func testExpiryRules(t *testing.T, f *fixture) {
	f.putValue("expiring/due", fmt.Sprintf(`{"until": %d}`, time.Now().Add(-time.Hour).Unix()))
	f.putValue("expiring/kept", "{}")
	for _, form := range []string{"field=until", "prefix=expiring/", "prefix=expiring/&field=%ff", "prefix=expiring/&field=until&rate=0", "prefix=expiring/&field=until&force=true"} {
		f.send("POST /v1/expiry", form).requireError(http.StatusBadRequest, "invalid_argument")
	}
	require.JSONEq(t, `{"rules": []}`, f.send("GET /v1/expiry", "").readText())
	require.Subset(t, f.send("POST /v1/expiry", "prefix=expiring/&field=until&rate=500").readObjects()[0], object{"prefix": "expiring/", "field": "until", "rate": 500.0})
	f.send("POST /v1/expiry", "prefix=expiring/&field=other").requireError(http.StatusPreconditionFailed, "condition_failed")
	require.Eventually(t, func() bool { return f.send("GET /v1/kv/expiring/due", "").status == http.StatusNotFound }, 30*time.Second, 50*time.Millisecond)
	require.Contains(t, f.send("GET /v1/expiry", "").readText(), `"prefix":"expiring/"`)

	f.send("DELETE /v1/expiry", "prefix=expiring/").requireError(http.StatusBadRequest, "invalid_argument")
	f.send("DELETE /v1/expiry?prefix=expiring/", "").readText()
	f.send("DELETE /v1/expiry?prefix=expiring/", "").requireError(http.StatusNotFound, "not_found")
	require.Equal(t, "{}", f.send("GET /v1/kv/expiring/kept", "").readText())
}

func testSeek(t *testing.T, f *fixture) {
	readGroup := func(expected map[string]string) {
		p := newPoller(url.Values{"prefix": {"sought/"}, "group": {"sought"}})
		p.hasStoredCursors = true
		p.pollUntil(expected, f)
		p.pollUntilCaughtUp(f)
		require.Equal(t, expected, p.contents)
		form := url.Values{"prefix": {"sought/"}, "group": {"sought"}, "member": p.parameters["member"], "is_leaving": {"true"}}
		f.send("POST /v1/confirm", form.Encode()).readText()
	}
	f.send("POST /v1/seek", "group=sought&to=now").requireError(http.StatusNotFound, "not_found")
	f.putValue("sought/first", "1")
	readGroup(map[string]string{"sought/first": "1"})
	for _, form := range []string{"group=sought", "group=sought&to=end", "group=%ff&to=now"} {
		f.send("POST /v1/seek", form).requireError(http.StatusBadRequest, "invalid_argument")
	}
	f.send("POST /v1/seek", "group=sought&to=48h").requireError(http.StatusGone, "resnapshot")
	f.putValue("sought/skipped", "2")
	require.Len(t, f.send("POST /v1/seek", "group=sought&to=now").readObjects()[0]["consumers"], 1)
	f.putValue("sought/last", "3")
	readGroup(map[string]string{"sought/last": "3"})
}
