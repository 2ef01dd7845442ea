package client

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// RaiseVersions makes every later Batch.Version exceed version and the present Unix time in microseconds. A restore calls it
// before any consumer follows the cluster. It needs the admin right.
func (c *Client) RaiseVersions(ctx context.Context, version uint64) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return err
	}
	return cluster.retryGroupCall(ctx, func(address *string) *Error {
		_, err := callGroups(ctx, cluster, address, rootdiffv1.RoutedGroupsClient.RecordRestore, &rootdiffv1.RecordRestoreRequest{MinVersionBase: version + 1})
		return err
	})
}
