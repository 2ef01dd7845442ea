package rootdiffdriver

import "github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"

// cluster adapts a local cluster to bench.Cluster.
type cluster struct{ *localcluster.Cluster }

func (c cluster) Isolate(node int) error {
	if c.Network == nil {
		return c.DropPackets(node)
	}
	c.Network.Isolate(node)
	return nil
}

func (c cluster) Heal() error {
	if c.Network == nil {
		return c.RestorePackets()
	}
	c.Network.Heal()
	return nil
}

func (c cluster) ListDataDirectories() (directories []string) {
	for _, node := range c.Nodes() {
		directories = append(directories, node.DataDirectory)
	}
	return directories
}

func (c cluster) CanLosePackets() bool { return c.Network == nil }
