package placement

import (
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A restored disk may lack a revocation that its node had confirmed, so that node is no part of a tokenLease's majority until it
// has had a lease without its own vote. The log reports such a disk at one start only, so a file records it until then.
const oldDiskFileName = "unverified-tokens"

var errUnverifiedTokens = apierror.New(apierror.Unavailable, "this node is starting, or its disk may be old and it has not yet verified its tokens")

// SetDiskState must follow the opening of the log, and precede the start of the host.
func (a *Agent) SetDiskState(isPossiblyOld bool) {
	isRecorded, err := a.directory.readFile(oldDiskFileName, &emptypb.Empty{})
	if isPossiblyOld && !isRecorded {
		err = a.directory.writeFiles(wire.FormatVersion1, &emptypb.Empty{}, oldDiskFileName)
	}
	if err != nil {
		a.config.Logger.Error("cannot read or record that the tokens are unverified", "error", err)
	}
	a.tokenLease.hasOldDiskFile = isPossiblyOld || isRecorded || err != nil
	a.tokenLease.hasCurrentDisk.Store(!a.tokenLease.hasOldDiskFile)
}

// isVerified reports whether the node's state has every revocation that the node has ever confirmed.
func (l *tokenLease) isVerified() bool {
	return l.hasCurrentDisk.Load() || l.syncedAt.Load() != nil || l.confirmedAt.Load() != nil
}

// removeOldDiskFile does nothing until verified tokens are saved. It belongs to the gossip loop.
func (a *Agent) removeOldDiskFile() {
	if a.tokenLease.hasOldDiskFile && a.tokenLease.isVerified() && a.getState().Tokens.GetVersion() <= a.savedTokensVersion.Load() {
		a.tokenLease.hasOldDiskFile = a.directory.removeFile(oldDiskFileName) != nil // The next round tries again.
	}
}

// ListPossibleHosts implements multiraft.Config.ListPossibleHosts. A restored disk has an old shard map, so that counts only
// once it has been confirmed. Nothing can confirm the metadata group's own placement, which may have moved to any active node.
func (a *Agent) ListPossibleHosts(group multiraft.GroupID) []multiraft.NodeID {
	isConfirmed, isSynced := a.confirmation.getTime().After(a.startedAt), a.tokenLease.syncedAt.Load() != nil
	state := a.getState()
	if group == multiraft.MetadataGroup {
		nodeIDs := listHosts(state.Metadata)
		for _, record := range state.Nodes {
			if record.State == nodeActive {
				nodeIDs = append(nodeIDs, record.Node.Id)
			}
		}
		return nodeIDs
	}
	// The release with format version 1 passes no confirmation on.
	if int(group) < len(state.Shards) && (isConfirmed || isSynced && getFormatVersion(state) == wire.FormatVersion1) {
		return listHosts(state.Shards[group])
	}
	return nil
}
