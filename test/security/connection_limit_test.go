package security

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestIdleConnectionsLeaveRoomForNodes(t *testing.T) {
	t.Parallel()
	const maxConnectionCount = 512 * 5 / 8
	certificates := createAuthority(t)
	for name, testCase := range map[string]struct{ node, admin credential }{
		"Plaintext": {},
		"TLS":       {credential{files: certificates.getFiles(nodeHost)}, credential{files: certificates.getFiles("operator")}},
	} {
		t.Run(name, func(t *testing.T) {
			full, admin := newNode(t, formatFlags(testCase.node.files)...), testCase.admin
			full.Argv = append([]string{"/bin/sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}, full.Argv...)
			full.start(t, admin)
			requireCommand(t, append(formatFlags(admin.files), "cluster", "init", "--shards", "1", "--replicas", "1", "--endpoints", full.GRPCAddress)...)
			full.waitForPath(t, admin, "/readyz")
			callOnNewConnection := func() error {
				connection := full.dial(t, admin)
				_, err := v1.NewStoreClient(connection).Locate(newContext(t), &v1.LocateRequest{Key: []byte("key")})
				if err != nil {
					_ = connection.Close()
				}
				return err
			}

			for range 2 * maxConnectionCount {
				anonymous, err := net.Dial("tcp", full.GRPCAddress)
				require.NoError(t, err)
				t.Cleanup(func() { _ = anonymous.Close() })
			}
			require.NoError(t, callOnNewConnection(), "connections without a request yield to a client")

			clientCount := 1
			for clientCount <= maxConnectionCount && callOnNewConnection() == nil {
				clientCount++
			}
			require.LessOrEqual(t, clientCount, maxConnectionCount)
			require.Greater(t, clientCount, maxConnectionCount-20, "only the node's own connections count too")

			joining := newNode(t, append(formatFlags(testCase.node.files), "--join", full.GRPCAddress)...)
			joining.start(t, admin)
			waitUntil(t, func(collect *assert.CollectT) {
				assert.NoError(collect, joining.callHTTP(t, admin, "PUT", "/v1/kv/key", "value"))
			})
		})
	}
}
