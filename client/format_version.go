package client

import (
	"context"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func newFormatVersionError(feature string, version uint32) error {
	return apierror.New(apierror.Unavailable, "%s needs format version %d, which the cluster reaches once every node is upgraded", feature, version)
}

// hasFormatVersion reports whether the cluster is known to have reached version. If not, it starts a refresh, since no failure
// tells the client of an upgrade.
func (c *cluster) hasFormatVersion(version uint32) bool {
	if c.routing.Load().formatVersion >= version {
		return true
	}
	c.client.refreshTopology()
	return false
}

// refreshFormatVersion asks a node unless the cluster is known to have reached version. It precedes a call that needs version.
func (c *cluster) refreshFormatVersion(ctx context.Context, version uint32) (err error) {
	if c.routing.Load().formatVersion < version {
		_, err = c.client.GetTopology(ctx)
	}
	return err
}
