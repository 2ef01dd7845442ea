package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	layoutFileName = "layout.json"
	layoutVersion  = 1
)

// layout is what a cluster must keep between runs. A node's identity is tied to its address.
type layout struct {
	Version      int         `json:"version"`
	ShardCount   int         `json:"shard_count"`
	ReplicaCount int         `json:"replica_count"`
	Initialized  bool        `json:"initialized"`
	Proxies      bool        `json:"proxies"`
	Nodes        []nodePorts `json:"nodes"`
	// Sites is Config.Sites, and SiteSize the number of nodes with which each was created.
	Sites    []string `json:"sites,omitempty"`
	SiteSize int      `json:"site_size,omitempty"`
}

// getSite returns the site of the node at index, or "".
func (l *layout) getSite(index int) string {
	switch {
	case len(l.Sites) == 0:
		return ""
	case index < l.SiteSize*len(l.Sites):
		return l.Sites[index/l.SiteSize]
	}
	return l.Sites[index%len(l.Sites)]
}

type nodePorts struct {
	GRPC  int `json:"grpc_port"`
	HTTP  int `json:"http_port"`
	Proxy int `json:"proxy_port,omitempty"`
}

// loadLayout returns the layout stored in config.Directory, or else a new one without nodes, and
// the number of nodes to run.
func loadLayout(config Config) (result layout, nodeCount int, err error) {
	if config.NodeCount < 0 || config.ShardCount < 0 || config.ReplicaCount < 0 || config.BasePort < 0 {
		return layout{}, 0, fmt.Errorf("node count %d, shard count %d, replica count %d, base port %d: expected no negative value",
			config.NodeCount, config.ShardCount, config.ReplicaCount, config.BasePort)
	}
	path := filepath.Join(config.Directory, layoutFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return newLayout(config)
	} else if err != nil {
		return layout{}, 0, err
	}
	if err := json.Unmarshal(data, &result); err != nil {
		return layout{}, 0, fmt.Errorf("%s: %w", path, err)
	}
	if result.Version != layoutVersion || len(result.Nodes) == 0 {
		return layout{}, 0, fmt.Errorf("%s: expected version %d with nodes, actual version %d with %d nodes", path, layoutVersion, result.Version, len(result.Nodes))
	}
	nodeCount = cmp.Or(config.NodeCount*max(len(result.Sites), 1), len(result.Nodes))
	if len(config.Sites) == 0 {
		config.Sites = result.Sites
	}
	for _, setting := range []struct {
		name              string
		stored, requested any
	}{
		{"sites", fmt.Sprint(result.Sites), fmt.Sprint(config.Sites)},
		{"node count", len(result.Nodes), min(nodeCount, len(result.Nodes))},
		{"shard count", result.ShardCount, cmp.Or(config.ShardCount, result.ShardCount)},
		{"replica count", result.ReplicaCount, cmp.Or(config.ReplicaCount, result.ReplicaCount)},
		{"base port", result.Nodes[0].GRPC, cmp.Or(config.BasePort, result.Nodes[0].GRPC)},
		{"proxies", result.Proxies, config.Proxies},
	} {
		if setting.stored != setting.requested {
			return layout{}, 0, fmt.Errorf("%s holds a cluster with %s %v, requested %v: use the same value or another directory",
				config.Directory, setting.name, setting.stored, setting.requested)
		}
	}
	return result, nodeCount, nil
}

func newLayout(config Config) (layout, int, error) {
	nodeCount := cmp.Or(config.NodeCount, defaultNodeCount)
	replicaCount := cmp.Or(config.ReplicaCount, 3)
	if config.ReplicaCount == 0 && nodeCount < replicaCount {
		replicaCount = 1
	}
	if replicaCount > nodeCount {
		return layout{}, 0, fmt.Errorf("replica count %d exceeds node count %d", replicaCount, nodeCount)
	}
	// The directory keeps these counts, so they must not be ones that "cluster init" refuses.
	if !slices.Contains([]int{1, 3, 5}, replicaCount) || config.ShardCount > wire.MaxShardCount {
		return layout{}, 0, fmt.Errorf("replica count %d, shard count %d: expected 1, 3 or 5 replicas and at most %d shards", replicaCount, cmp.Or(config.ShardCount, defaultShardCount), wire.MaxShardCount)
	}
	result := layout{Version: layoutVersion, ShardCount: cmp.Or(config.ShardCount, defaultShardCount), ReplicaCount: replicaCount, Proxies: config.Proxies}
	for index, site := range config.Sites {
		if err := wire.ValidateSite(site); err != nil {
			return layout{}, 0, err
		}
		if site == "" || slices.Contains(config.Sites[:index], site) {
			return layout{}, 0, fmt.Errorf("sites are %q: expected distinct names that are not empty", config.Sites)
		}
		result.Sites, result.SiteSize = config.Sites, nodeCount
	}
	return result, nodeCount * max(len(config.Sites), 1), nil
}
