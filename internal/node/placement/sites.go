package placement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// The metadata names the primary site, and only its nodes get votes and roles. A switchover or a recovery changes that name, and
// the planner then moves each group; see planner/sites.go. A member never changes its site, except that a cluster without
// site names can be given one.

// defaultSite is the site of the nodes without a name.
const defaultSite = "default"

func getSite(node *rootdiffv1.Node) string { return cmp.Or(node.GetSite(), defaultSite) }

func getPrimarySite(state *peerpb.ClusterState) string {
	return cmp.Or(state.GetConfig().GetPrimarySite(), defaultSite)
}

func isInPrimarySite(state *peerpb.ClusterState, id uint32) bool {
	return getSite(getNode(state, id).GetNode()) == getPrimarySite(state)
}

// listSiteMembers returns the members in site that are not lost.
func listSiteMembers(state *peerpb.ClusterState, site string) []*peerpb.NodeRecord {
	return slices.DeleteFunc(listMembers(state), func(record *peerpb.NodeRecord) bool { return record.IsLost || getSite(record.Node) != site })
}

func countActiveSiteNodes(state *peerpb.ClusterState, site string) (count int) {
	for _, record := range state.Nodes {
		if record.State == nodeActive && getSite(record.Node) == site {
			count++
		}
	}
	return count
}

// listSites returns the sites of the members that are not lost, sorted.
func listSites(state *peerpb.ClusterState) (sites []string) {
	for _, record := range listMembers(state) {
		if !record.IsLost {
			sites = append(sites, getSite(record.Node))
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// IsRemote reports whether a node is known to be in another site than this one. It takes no lock.
func (a *Agent) IsRemote(nodeID uint32) bool {
	state := a.getState()
	record := getNode(state, nodeID)
	return record != nil && getSite(record.Node) != getSite(getNode(state, a.identity.Load().NodeID).GetNode())
}

// IsRemoteStandby reports whether a node is in another site, and has only a standby replica of shard. It takes no lock.
func (a *Agent) IsRemoteStandby(shard, nodeID uint32) bool {
	shards := a.getState().GetShards()
	return int(shard) < len(shards) && slices.Contains(shards[shard].StandbyNodeIds, nodeID) && !isHostedOn(shards[shard], nodeID) && a.IsRemote(nodeID)
}

// HasStandbyCopy reports whether the standby-only readers of shard must wait for the standby site. It takes no lock.
func (a *Agent) HasStandbyCopy(shard uint32) bool {
	shards := a.getState().GetShards()
	return int(shard) < len(shards) && shards[shard].HasStandbyCopy
}

// checkSite fails unless node may join, or continue as the member of record.
func checkSite(state *peerpb.ClusterState, record *peerpb.NodeRecord, node *rootdiffv1.Node) error {
	sites := listSites(state)
	switch registered := record.GetNode(); {
	case registered == nil && node.Site == "" && !slices.Contains(sites, defaultSite):
		return apierror.New(apierror.ConditionFailed, "the cluster has the sites %q, so a new node needs --site", sites)
	case registered == nil, node.Site == "", node.Site == getSite(registered), registered.Site == "" && !slices.Contains(sites, node.Site):
		return nil
	}
	return apierror.New(apierror.ConditionFailed, "node %d belongs to site %q, but --site is %q; to change that, remove the node and let it join with an empty directory",
		record.Node.Id, getSite(record.Node), node.Site)
}

// inheritSite returns node with the site of record, unless it names one.
func inheritSite(node *rootdiffv1.Node, record *peerpb.NodeRecord) *rootdiffv1.Node {
	if node.Site == "" && record.GetNode().GetSite() != "" {
		node = proto.CloneOf(node)
		node.Site = record.Node.Site
	}
	return node
}

// nameDefaultSite gives site to all members without one, so that a rolling restart with --site moves nothing.
func (d *draft) nameDefaultSite(site string) {
	for _, record := range listSiteMembers(d.ClusterState, defaultSite) {
		d.editNode(record.Node.Id).Node.Site = site
	}
	d.Config = proto.CloneOf(d.Config)
	if getPrimarySite(d.ClusterState) == defaultSite {
		d.Config.PrimarySite = site
	} else if d.Config.StandbySite == defaultSite {
		d.Config.StandbySite = site
	}
}

func (d *draft) setSites(primarySite, standbySite string) {
	if primarySite != getPrimarySite(d.ClusterState) {
		d.PrimarySiteVersion = d.Version
	}
	d.Config, d.isChanged = proto.CloneOf(d.Config), true
	d.Config.PrimarySite, d.Config.StandbySite = primarySite, standbySite
}

// replaceLostSites ends the role of a site whose members are all lost.
func (d *draft) replaceLostSites() {
	sites, primarySite, standbySite := listSites(d.ClusterState), getPrimarySite(d.ClusterState), d.Config.StandbySite
	switch hasStandby := slices.Contains(sites, standbySite); {
	case !slices.Contains(sites, primarySite) && hasStandby:
		d.setSites(standbySite, "")
	case !slices.Contains(sites, primarySite):
		d.setSites(sites[0], "")
	case standbySite != "" && !hasStandby:
		d.setSites(primarySite, "")
	}
}

func checkStandbySite(state *peerpb.ClusterState, site string) error {
	switch {
	case site == "":
		return nil
	case site == getPrimarySite(state):
		return apierror.New(apierror.ConditionFailed, `site %q is the primary site; "rootdiff cluster switchover" exchanges the roles`, site)
	case countActiveSiteNodes(state, site) == 0:
		return apierror.New(apierror.NotFound, "site %.80q has no active node; the sites are %q", site, listSites(state))
	}
	return nil
}

func (s adminService) SwitchOver(ctx context.Context, request *rootdiffv1.SwitchOverRequest) (*rootdiffv1.ClusterConfig, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_SwitchOver_FullMethodName, request, (*leader).switchOver)
}

func (l *leader) switchOver(ctx context.Context, request *rootdiffv1.SwitchOverRequest) (*rootdiffv1.ClusterConfig, error) {
	if request.Site == "" {
		return nil, apierror.New(apierror.InvalidArgument, "site is empty, expected the standby site")
	}
	// A new leader may have had no heartbeat from that site yet.
	state, reports := l.agent.getState(), l.getReports(time.Now())
	var nodeIDs []uint32
	for _, record := range listSiteMembers(state, request.Site) {
		if record.State == nodeActive {
			nodeIDs = append(nodeIDs, record.Node.Id)
		}
	}
	l.agent.pollReports(ctx, reports, nodeIDs, nil)
	nodeIDs = slices.DeleteFunc(nodeIDs, func(id uint32) bool { return reports[id] == nil || isDiskLow(reports[id]) })
	err := l.mutate(ctx, func(d *draft) error {
		switch primarySite := getPrimarySite(d.ClusterState); {
		case request.Site == primarySite:
		case d.Config.StandbySite == "":
			return apierror.New(apierror.ConditionFailed, `the cluster has no standby site; run "rootdiff cluster set --standby-site" first`)
		case request.Site != d.Config.StandbySite:
			return apierror.New(apierror.ConditionFailed, "site is %.80q, expected the standby site %q", request.Site, d.Config.StandbySite)
		case len(nodeIDs) < int(d.Config.ReplicaCount):
			return apierror.New(apierror.ConditionFailed, "site %q has %d live, active nodes with free disk space, expected one for each of the %d replicas",
				request.Site, len(nodeIDs), d.Config.ReplicaCount)
		default:
			d.setSites(request.Site, primarySite)
			l.agent.config.Logger.Info("switching over", "primary_site", request.Site, "standby_site", primarySite)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return l.agent.getState().Config, nil
}

// setStandby requires that the group has a placement.
func (d *draft) setStandby(record *peerpb.PlacementRecord, nodeIDs []uint32, hasCopy bool) {
	if !slices.Equal(record.StandbyNodeIds, nodeIDs) || record.HasStandbyCopy != hasCopy {
		record = d.editPlacement(record.Group)
		record.StandbyNodeIds, record.HasStandbyCopy = nodeIDs, hasCopy
	}
}

// separateStandbyNodes moves the nodes that serve nothing outside the primary site to topology.StandbyNodes.
func separateStandbyNodes(topology *rootdiffv1.Topology, state *peerpb.ClusterState) {
	if !slices.ContainsFunc(topology.Nodes, func(node *rootdiffv1.Node) bool { return !isInPrimarySite(state, node.Id) }) {
		return
	}
	isServing := map[uint32]bool{}
	for _, record := range state.Shards {
		for _, id := range listHosts(record) {
			isServing[id] = true
		}
	}
	topology.Nodes = slices.DeleteFunc(topology.Nodes, func(node *rootdiffv1.Node) bool {
		isStandby := !isInPrimarySite(state, node.Id) && !isServing[node.Id] && !slices.Contains(state.RelayNodeIds, node.Id)
		if isStandby {
			topology.StandbyNodes = append(topology.StandbyNodes, node)
		}
		return isStandby
	})
}
