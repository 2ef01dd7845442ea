package security

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestEachRequestCountsOnceUnderItsToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	scanner, portal := c.createToken(t, "scanner", "read,write"), c.createToken(t, "portal", "read,write", "parcel/")
	for _, n := range c.nodes {
		n.waitForPath(t, portal, "/metrics")
	}
	store := c.nodes[0].newClient(t, scanner)
	for range 30 {
		_, err := store.Put(newContext(t), []byte("parcel/hot"), []byte("loaded"))
		require.NoError(t, err)
	}
	n := c.nodes[1]
	for range 5 {
		require.NoError(t, n.callHTTP(t, portal, "PUT", "/v1/kv/parcel/warm", "loaded"))
	}
	_, err := v1.NewStoreClient(n.dial(t, portal)).Put(newContext(t), &v1.PutRequest{Key: []byte("parcel/warm")})
	require.NoError(t, err)
	require.ErrorIs(t, n.callHTTP(t, portal, "GET", "/v1/kv/staff/1", ""), apierror.PermissionDenied)
	require.ErrorIs(t, n.callHTTP(t, c.anonymous, "GET", "/v1/kv/parcel/warm", ""), apierror.Unauthenticated)

	exposition := n.fetchBody(t, portal, "/metrics")
	assert.Contains(t, exposition, `rootdiff_requests_total{code="ok",operation="put",token="portal"} 6`+"\n")
	assert.Contains(t, exposition, `rootdiff_requests_total{code="permission_denied",operation="get",token="portal"} 1`+"\n")
	assert.Contains(t, exposition, `rootdiff_requests_total{code="unauthenticated",operation="authenticate",token="(none)"}`)
	assert.NotContains(t, exposition, `operation="write",token="(none)"`, "the gateway's own client")

	type row struct {
		Name, Key    string
		RequestCount int `json:"request_count"`
		FailureCount int `json:"failure_count"`
		WriteCount   int `json:"write_count"`
	}
	var top struct {
		Keys, Tokens   []row
		MissingNodeIDs []int `json:"missing_node_ids"`
	}
	require.NoError(t, json.Unmarshal([]byte(c.runAsAdmin(t, "top", "tokens", "-o", "json")), &top))
	assert.Equal(t, "scanner", top.Tokens[0].Name)
	assert.Equal(t, 30, top.Tokens[0].WriteCount)
	assert.Contains(t, top.Tokens, row{Name: "portal", RequestCount: 7, FailureCount: 1, WriteCount: 6})
	require.NoError(t, json.Unmarshal([]byte(c.runAsAdmin(t, "top", "keys", "-o", "json")), &top))
	require.Len(t, top.Keys, 2, "a refused key is not listed")
	assert.Equal(t, []string{"parcel/hot", "parcel/warm"}, []string{top.Keys[0].Key, top.Keys[1].Key})
	assert.GreaterOrEqual(t, top.Keys[0].WriteCount, 30, "each attempt counts")
	assert.Empty(t, top.MissingNodeIDs)
	assert.Regexp(t, `^GETS .* KEY\n0 +\d+ .* parcel/hot$`, c.runAsAdmin(t, "top", "keys", "--limit", "1"))

	c.nodes[2].process.Kill()
	require.NoError(t, json.Unmarshal([]byte(c.runAsAdmin(t, "top", "tokens", "-o", "json")), &top))
	assert.Len(t, top.MissingNodeIDs, 1)
}
