package security

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestConsumerReportChangesOnlyInstancesThatTheTokenCovers(t *testing.T) {
	t.Parallel()
	const name, ownerInstance, ownerLagMs = "billing", `0/1 ["a/"]`, 3_600_000
	c, ownerPrefixes := startCluster(t), [][]byte{[]byte("a/")}
	owner, rotatedOwner, tenant := c.createToken(t, "owner", "read", "a/"), c.createToken(t, "rotated", "read", "a/"), c.createToken(t, "tenant", "read", "b/")
	target := c.nodes[0]
	for _, sender := range []credential{owner, rotatedOwner, tenant} {
		target.waitForPath(t, sender, "/metrics")
	}
	sendReport := func(sender credential, report *v1.ConsumerReport) error {
		report.Name, report.ShardCount = name, 1
		_, err := v1.NewReplicaClient(target.dial(t, sender)).ReportConsumer(newContext(t), report)
		return err
	}
	admin := v1.NewAdminClient(target.dial(t, c.admin))
	waitForLags := func(expected map[string]uint64) {
		t.Helper()
		waitUntil(t, func(collect *assert.CollectT) {
			response, err := admin.ListConsumers(newContext(t), &v1.ListConsumersRequest{})
			assert.NoError(collect, err)
			actual := map[string]uint64{}
			for _, consumer := range response.GetConsumers() {
				actual[consumer.Instance] = consumer.LagMs
			}
			assert.Equal(collect, expected, actual)
		})
	}
	require.NoError(t, sendReport(owner, &v1.ConsumerReport{Instance: "0/1", Prefixes: ownerPrefixes, LagMs: ownerLagMs, Shards: []uint32{0}, Generations: []uint64{1}}))
	waitForLags(map[string]uint64{ownerInstance: ownerLagMs})

	for _, prefixes := range [][][]byte{ownerPrefixes, {{}}, nil} {
		assert.Equal(t, apierror.PermissionDenied, getCode(sendReport(tenant, &v1.ConsumerReport{Instance: "0/1", Prefixes: prefixes})), "prefixes %q", prefixes)
	}
	// The instance text must not select another filter's entry.
	require.NoError(t, sendReport(tenant, &v1.ConsumerReport{Instance: ownerInstance, Prefixes: [][]byte{[]byte("b/")}}))
	waitForLags(map[string]uint64{ownerInstance: ownerLagMs, ownerInstance + ` ["b/"]`: 0})

	require.NoError(t, sendReport(rotatedOwner, &v1.ConsumerReport{Instance: "0/1", Prefixes: ownerPrefixes, LagMs: 1}))
	waitForLags(map[string]uint64{ownerInstance: 1, ownerInstance + ` ["b/"]`: 0})
}

func TestTokenActsOnlyAsItsOwnConsumers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	target := c.nodes[0]
	sender := credential{c.anonymous.files, c.runAsAdmin(t, "token", "create", "search", "--consumer", "display-*")}
	target.waitForPath(t, sender, "/metrics")
	connection := target.dial(t, sender)
	for group, expected := range map[string]apierror.Code{"search": "", "display-7": "", "billing": apierror.PermissionDenied, "search-2": apierror.PermissionDenied} {
		_, err := v1.NewGroupsClient(connection).RenewMembership(newContext(t), &v1.GroupHeartbeat{Group: group, Member: "1"})
		assert.Equal(t, expected, getCode(err), group)
		_, err = v1.NewGroupsClient(connection).ConfirmCursors(newContext(t), &v1.ConfirmCursorsRequest{Group: group})
		assert.Equal(t, expected, getCode(err), group)
		assert.Equal(t, expected, getCode(target.callHTTP(t, sender, "GET", "/v1/follow?member=2&group="+group, "")), group)
		assert.Equal(t, expected, getCode(target.callHTTP(t, sender, "POST", "/v1/confirm", "group="+group)), group)
	}

	for _, name := range []string{"billing", "display-8"} {
		_, err := v1.NewReplicaClient(connection).ReportConsumer(newContext(t), &v1.ConsumerReport{Name: name})
		require.NoError(t, err)
	}
	stream, err := v1.NewStoreClient(connection).Follow(newContext(t), &v1.FollowRequest{ConsumerName: "customs"})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	admin := v1.NewAdminClient(target.dial(t, c.admin))
	waitUntil(t, func(collect *assert.CollectT) {
		response, err := admin.ListConsumers(newContext(t), &v1.ListConsumersRequest{})
		assert.NoError(collect, err)
		var names []string
		for _, consumer := range response.GetConsumers() {
			names = append(names, consumer.Name)
		}
		assert.Equal(collect, []string{"display-7", "display-8", "search", "search/billing", "search/customs"}, names)
	})
}
