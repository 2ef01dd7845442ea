package security

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestOneTokenCannotTakeAllSessionsOfAShard(t *testing.T) {
	t.Parallel()
	const maxSessionCount, writesPerMessage = 100_000, 1000
	certificates := createAuthority(t)
	n, admin := newNode(t, formatFlags(certificates.getFiles(nodeHost))...), credential{files: certificates.getFiles("operator")}
	n.start(t, admin)
	flags := append(formatFlags(admin.files), "--endpoints", n.GRPCAddress)
	requireCommand(t, append([]string{"cluster", "init", "--shards", "1", "--replicas", "1"}, flags...)...)
	require.NoError(t, putKey(t, n, admin))
	createWriter := func(name string) credential {
		secret := requireCommand(t, append([]string{"token", "create", name, "--rights", "write"}, flags...)...)
		return credential{files: certificates.getFiles(""), token: strings.Fields(secret)[0]}
	}
	replica := v1.NewReplicaClient(n.dial(t, createWriter("greedy")))
	topology, err := replica.GetTopology(newContext(t), &v1.GetTopologyRequest{})
	require.NoError(t, err)
	stream, err := replica.Exchange(metadata.AppendToOutgoingContext(t.Context(), wire.ClusterIDHeader, hex.EncodeToString(topology.ClusterId)))
	require.NoError(t, err)

	transaction := wire.AppendTransaction(nil, 0, []wire.Operation{{Kind: wire.OperationPut, Key: []byte("key")}})
	openedCount, isRefused := 0, false
	for firstID := uint64(1); !isRefused; firstID += writesPerMessage {
		require.Less(t, firstID, uint64(10*maxSessionCount))
		requests := &v1.Requests{}
		for id := firstID; id < firstID+writesPerMessage; id++ {
			session := binary.BigEndian.AppendUint64(make([]byte, 8), id)
			requests.Writes = wire.AppendShardWrite(requests.Writes, &wire.ShardWrite{ID: id, Command: wire.Command{Session: wire.SessionID(session), Sequence: 1, Transactions: transaction}})
		}
		require.NoError(t, stream.Send(requests))
		for answerCount := 0; answerCount < writesPerMessage; {
			responses, err := stream.Recv()
			require.NoError(t, err)
			answers, err := wire.DecodeWriteAnswers(nil, responses.Writes)
			require.NoError(t, err)
			answerCount += len(answers)
			for _, result := range answers {
				isRefused = isRefused || strings.Contains(result.Error.GetMessage(), "reuse clients")
				if result.Error == nil {
					openedCount++
				}
			}
		}
	}
	require.InDelta(t, maxSessionCount/2, openedCount, 10)
	require.NoError(t, putKey(t, n, createWriter("other")))
}

func putKey(t *testing.T, n *node, sender credential) error {
	_, err := n.newClient(t, sender).Put(newContext(t), []byte("key"), nil)
	return err
}
