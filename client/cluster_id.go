package client

import "context"

// GetClusterID returns the ID of the cluster that the client has adopted, from the cache after the first call.
func (c *Client) GetClusterID(ctx context.Context) (ClusterID, error) {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return ClusterID{}, err
	}
	return cluster.id, nil
}
