package security

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestTokenRateLimitAppliesToEveryInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// The token has the name of the administrator's certificate.
	limited, other := c.createToken(t, "operator", "read,write"), c.createToken(t, "other", "write")
	store := c.nodes[0].newClient(t, limited)
	_, err := store.Put(newContext(t), []byte("before"), nil)
	require.NoError(t, err)
	require.Regexp(t, `operator +200 +-`, c.runAsAdmin(t, "token", "set", "operator", "--write-rate", "200"))

	// Each interface gets a second's worth at once, and its last batch on credit.
	start := time.Now()
	for index := range 12 {
		operations := make([]client.Operation, 50)
		for offset := range operations {
			operations[offset] = client.Operation{Kind: client.OperationPut, Key: fmt.Appendf(nil, "go/%d/%d", index, offset)}
		}
		_, err := store.Batch(newContext(t), operations)
		require.NoError(t, err)
	}
	require.Greater(t, time.Since(start), 1500*time.Millisecond)

	require.Regexp(t, `operator +200 +1024`, c.runAsAdmin(t, "token", "set", "operator", "--byte-rate", "1KiB"))
	require.Regexp(t, `operator .* 200 +1024`, c.runAsAdmin(t, "token", "list"))
	largeValue := strings.Repeat("v", 500_000)
	for _, n := range c.nodes {
		require.NoError(t, n.callHTTP(t, limited, "PUT", "/v1/kv/large", largeValue))
		require.Equal(t, apierror.Overloaded, getCode(n.callHTTP(t, limited, "PUT", "/v1/kv/refused", "")))
		_, err := v1.NewStoreClient(n.dial(t, limited)).Put(newContext(t), &v1.PutRequest{Key: []byte("refused")})
		require.ErrorContains(t, apierror.Convert(err), `token "operator" exceeds its limit of 1024 bytes per second`)
		require.NoError(t, n.callHTTP(t, other, "PUT", "/v1/kv/other", ""))
		require.NoError(t, n.callHTTP(t, c.admin, "PUT", "/v1/kv/admin", ""))
	}
	directory := t.TempDir()
	tokenPath, inputPath := filepath.Join(directory, "token"), filepath.Join(directory, "input.jsonl")
	require.NoError(t, os.WriteFile(tokenPath, []byte(limited.token), 0o600))
	require.NoError(t, os.WriteFile(inputPath, []byte(`{"key":"refused","value":""}`+"\n"), 0o600))
	output, exitCode := runCommand(t, "import", inputPath, "--cacert", limited.files.Authority, "--token-file", tokenPath, "--endpoints", c.nodes[0].GRPCAddress, "--timeout", "3s")
	require.NotZero(t, exitCode)
	require.Contains(t, output, "exceeds its limit")
	_, err = store.Get(newContext(t), []byte("refused"))
	require.ErrorIs(t, err, client.ErrNotFound)

	c.runAsAdmin(t, "token", "set", "operator", "--write-rate", "0", "--byte-rate", "0")
	_, err = store.Put(newContext(t), []byte("after"), nil)
	require.NoError(t, err)
}
