package placement

import (
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A restored disk may lack a revocation that its node had confirmed, so that node is no part of a tokenLease's majority until it
// has had a lease without its own vote. The log reports such a disk at one start only, so a file is absent until then.
// A start thus only deletes, which succeeds on a full disk.
const verifiedTokensFileName = "verified-tokens"

var errUnverifiedTokens = apierror.New(apierror.Unavailable, "this node is starting, or its disk may be old and it has not yet verified its tokens")

// SetDiskState must follow the opening of the log, and precede the start of the host.
func (a *Agent) SetDiskState(isPossiblyOld bool) {
	var isVerified bool
	var err error
	if isPossiblyOld {
		err = a.directory.removeFile(verifiedTokensFileName)
	} else {
		isVerified, err = a.directory.readFile(verifiedTokensFileName, &emptypb.Empty{})
	}
	if err != nil {
		a.config.Logger.Error("cannot read or record whether the tokens are verified", "error", err)
	}
	a.tokenLease.hasVerifiedFile = isVerified
	a.tokenLease.hasCurrentDisk.Store(isVerified)
}

// HandleOldDisk implements multiraft.Config.OnOldDisk. It ends a lease to which the node's own vote may have contributed.
func (a *Agent) HandleOldDisk() {
	l := &a.tokenLease
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasCurrentDisk.Store(false)
	l.confirmedAt.Store(nil)
	wait.Notify(a.oldDiskDetected)
}

// isVerified reports whether the node's state has every revocation that the node has ever confirmed.
func (l *tokenLease) isVerified() bool {
	return l.hasCurrentDisk.Load() || l.syncedAt.Load() != nil || l.confirmedAt.Load() != nil
}

// runVerifiedFileLoop keeps the file while verified tokens are saved. Its write may wait for disk space. The next round repeats what fails.
func (a *Agent) runVerifiedFileLoop() {
	for l := &a.tokenLease; a.ctx.Err() == nil; {
		select {
		case <-time.After(gossipInterval):
		case <-a.oldDiskDetected:
		case <-a.ctx.Done():
		}
		switch isVerified := l.isVerified(); {
		case l.hasVerifiedFile && !isVerified:
			l.hasVerifiedFile = a.directory.removeFile(verifiedTokensFileName) != nil
		case !l.hasVerifiedFile && isVerified && a.getState().Tokens.GetVersion() <= a.savedTokensVersion.Load():
			l.hasVerifiedFile = a.directory.writeFiles(&emptypb.Empty{}, verifiedTokensFileName) == nil
		}
	}
}

// ListPossibleHosts implements multiraft.Config.ListPossibleHosts. A restored disk has an old shard map, so that counts only
// once it has been confirmed. Nothing can confirm the metadata group's own placement, which may have moved to any member,
// since a drain can be cancelled.
func (a *Agent) ListPossibleHosts(group multiraft.GroupID) []multiraft.NodeID {
	isConfirmed := a.confirmation.getTime().After(a.startedAt)
	state := a.getState()
	if group == multiraft.MetadataGroup {
		var nodeIDs []multiraft.NodeID
		for _, record := range listMembers(state) {
			nodeIDs = append(nodeIDs, record.Node.Id)
		}
		return nodeIDs
	}
	if int(group) < len(state.Shards) && isConfirmed {
		return listHosts(state.Shards[group])
	}
	return nil
}
