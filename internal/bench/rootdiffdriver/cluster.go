package rootdiffdriver

import "github.com/fourwinds-freight/rootdiff/internal/localcluster"

// cluster adapts a local cluster to bench.Cluster.
type cluster struct{ *localcluster.Cluster }

func (c cluster) Isolate(node int) { c.Network.Isolate(node) }

func (c cluster) Heal() { c.Network.Heal() }

func (c cluster) ListDataDirectories() (directories []string) {
	for _, node := range c.Nodes() {
		directories = append(directories, node.DataDirectory)
	}
	return directories
}
