package placement

import (
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The cluster's format version rises in two steps, each of which needs a live report from every member:
//
//  1. Every node runs a program that supports the version. The leader sets NextFormatVersion, and each node
//     rewrites its membership file in that version, with which an earlier program refuses to start.
//  2. Every node has stored that file. The leader sets FormatVersion, and the nodes begin to use it.
//
// One step would not do: a node could report its support, restart with the earlier program before it has
// learnt of the switch, and then misapply log entries. A metadata leader that runs an earlier program drops
// NextFormatVersion and takes no step, which is right, because it is a member that lacks support.

// getFormatVersion returns the version in use. state may be nil.
func getFormatVersion(state *peerpb.ClusterState) uint32 {
	return max(state.GetFormatVersion(), wire.FormatVersion1)
}

// getRequiredFormatVersion returns the version that a program needs to join the cluster or to start from state.
func getRequiredFormatVersion(state *peerpb.ClusterState) uint32 {
	return max(getFormatVersion(state), state.GetNextFormatVersion())
}

// checkFormatVersion refuses a file or log entry that this program cannot read.
func checkFormatVersion(version uint32) error {
	if version < wire.FormatVersion1 || version > wire.LatestFormatVersion {
		return fmt.Errorf("expected format version %d to %d, actual %d", wire.FormatVersion1, wire.LatestFormatVersion, version)
	}
	return nil
}

// checkFormatSupport returns condition_failed, which ends the process at address, if its program is too old.
func checkFormatSupport(address string, supportedVersion, requiredVersion uint32) error {
	supportedVersion = max(supportedVersion, wire.FormatVersion1)
	if supportedVersion < requiredVersion {
		return apierror.New(apierror.ConditionFailed, "the cluster uses format version %d, but the program at %s supports only %d; install the current release",
			requiredVersion, address, supportedVersion)
	}
	return nil
}

// requireFormatVersion refuses a feature that the nodes of an earlier release would ignore or misapply.
func requireFormatVersion(state *peerpb.ClusterState, version uint32, feature string) error {
	if actual := getFormatVersion(state); actual < version {
		return apierror.New(apierror.Unavailable, `%s needs format version %d, and the cluster uses %d until every node is upgraded; see "rootdiff status"`, feature, version, actual)
	}
	return nil
}

// listOutdatedNodes returns the members that have not reported support for this program's format version.
func listOutdatedNodes(state *peerpb.ClusterState, reports nodeReports) (ids []uint32) {
	for _, record := range listMembers(state) {
		if reports[record.Node.Id].GetSupportedFormatVersion() < wire.LatestFormatVersion {
			ids = append(ids, record.Node.Id)
		}
	}
	return ids
}

// advanceFormatVersion takes the next step if it is due, and reports whether that was the second.
func (d *draft) advanceFormatVersion(reports nodeReports) (hasSwitched bool) {
	if getFormatVersion(d.ClusterState) >= wire.LatestFormatVersion || len(listOutdatedNodes(d.ClusterState, reports)) > 0 {
		return false
	}
	if d.NextFormatVersion < wire.LatestFormatVersion {
		d.NextFormatVersion, d.isChanged = wire.LatestFormatVersion, true
		return false
	}
	if slices.ContainsFunc(listMembers(d.ClusterState), func(record *peerpb.NodeRecord) bool {
		return reports[record.Node.Id].StoredFormatVersion < d.NextFormatVersion
	}) {
		return false
	}
	d.FormatVersion, d.isChanged = d.NextFormatVersion, true
	return true
}

// saveMembership writes the membership file in the version that its state requires.
func (a *Agent) saveMembership(membership *peerpb.MembershipFile) error {
	version := getRequiredFormatVersion(membership.State)
	a.storedFormatVersion.Store(min(version, a.storedFormatVersion.Load()))
	if err := a.directory.writeFiles(version, membership, membershipFileNames...); err != nil {
		return err
	}
	a.storedFormatVersion.Store(version)
	return nil
}
