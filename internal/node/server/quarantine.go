package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// maxRejoinAddresses bounds the peers that a node which lost its log asks to readmit it.
const maxRejoinAddresses = 8

// lostLogError reports that the node no longer knows its votes and acknowledgements.
type lostLogError struct {
	cause         error
	peerAddresses []string
	// hadIdentity is true if the shards' files are known to belong to the node's cluster.
	hadIdentity bool
	// clusterID is the cluster that the node must rejoin, or zero for any.
	clusterID [16]byte
}

func (e *lostLogError) Error() string { return e.cause.Error() }

// newLostLogError returns a lostLogError if other replicas can rebuild this node or it had none, and else a plain error.
func (n *node) newLostLogError(cause error, hadIdentity bool) error {
	topology := n.agent.GetTopology()
	// A node initializes its log before it stores its identity, and gets replicas only afterwards.
	isInterruptedJoin := !hadIdentity && n.log != nil && len(n.log.ListGroups()) == 0
	if topology.GetReplicaCount() == 1 && !isInterruptedJoin {
		return fmt.Errorf("%w, and the cluster has no other replica; restore a backup", cause)
	}
	lost := &lostLogError{cause: cause, hadIdentity: hadIdentity, clusterID: n.config.ClusterID}
	if hadIdentity {
		lost.clusterID = n.identity.ClusterID
	}
	for _, peer := range topology.GetNodes() {
		if peer.Id != n.identity.NodeID && len(lost.peerAddresses) < maxRejoinAddresses {
			lost.peerAddresses = append(lost.peerAddresses, peer.GrpcAddress)
		}
	}
	return lost
}

// runUntilLogIsIntact starts the node again after it has found its log damaged or lost.
func runUntilLogIsIntact(ctx context.Context, config Config) error {
	for hasRejoined := false; ; {
		err := runNode(ctx, config)
		lost, isLost := errors.AsType[*lostLogError](err)
		switch {
		case isLost && !hasRejoined:
			if err := quarantineData(ctx, config, lost); isOutOfSpace(err) {
				return nil // Only a stop ends the wait for space.
			} else if err != nil {
				return err
			}
			config.JoinAddresses, config.ClusterID, hasRejoined = slices.Concat(config.JoinAddresses, lost.peerAddresses), lost.clusterID, true
		case errors.Is(err, errRunningLogDamaged) && ctx.Err() == nil:
			config.Logger.Error("restarting to recover the log", "error", err)
			hasRejoined = false
		default:
			return err
		}
	}
}

// errRunningLogDamaged is the failure of a node whose log had opened. A start that cannot open it has a lostLogError.
var errRunningLogDamaged = errors.New("found damage while running")

// handleLogFailure stops the node after a failure of its replication.
func (n *node) handleLogFailure(err error) {
	if errors.Is(err, raftlog.ErrDamaged) {
		err = fmt.Errorf("%w: %w", errRunningLogDamaged, err)
	}
	n.fail(err)
}

// runLogScrub verifies the log and the placement's files twice per scrub period, since an idle node keeps the same file for months. The first
// pass follows the start, which has read only the indexes of the older files.
func (n *node) runLogScrub(ctx context.Context) {
	const minFileInterval, maxFileInterval, maxStartDelay = 100 * time.Millisecond, time.Second, time.Minute
	// Each file is read from the device at full speed, which delays the syncs of a busy log.
	fileInterval := min(max(n.config.ScrubPeriod/1000, minFileInterval), maxFileInterval)
	for delay := min(n.config.ScrubPeriod/2, maxStartDelay); wait.Sleep(ctx, delay); delay = max(n.config.ScrubPeriod/2, fileInterval) {
		// The count includes the log's next file, and the call that finds no further one.
		if verifyLogFiles(ctx, n.log.Stats().FileCount+2, fileInterval, n.verifyLogFile) {
			n.agent.ScrubFiles()
		}
	}
}

// verifyLogFiles makes a pass of at most maxCallCount calls, since a busy log adds files faster than they are verified.
// verifyFile has the parameter and result of raftlog.Log.VerifyFile. The result is false if ctx has ended the pass.
func verifyLogFiles(ctx context.Context, maxCallCount int, interval time.Duration, verifyFile func(minNumber uint64) uint64) bool {
	number := verifyFile(1)
	for callCount := 1; number > 0 && callCount < maxCallCount; callCount++ {
		if !wait.Sleep(ctx, interval) {
			return false
		}
		number = verifyFile(number + 1)
	}
	return true
}

func (n *node) verifyLogFile(minNumber uint64) (number uint64) {
	number, err := n.log.VerifyFile(minNumber)
	if err != nil && n.log.GetFailure() != nil {
		n.handleLogFailure(err)
	} else if err != nil {
		n.logger.Warn("could not verify a log file", "file", number, "error", err)
	}
	return number
}

// quarantineData moves the node's state aside, so that it rejoins as if its disk were empty. Nothing
// is deleted, since the files may hold the last copy of something.
func quarantineData(ctx context.Context, config Config, lost *lostLogError) error {
	destination := filepath.Join(config.DataDirectory, "damaged-"+time.Now().UTC().Format("20060102T150405.000"))
	config.Logger.Error("the log is lost; rejoining with new replicas. Delete the moved files once the cluster is healthy", "error", lost.cause, "moved_to", destination)
	filesystem := newWaitingFS(ctx, config.Environment.FS, config.Logger)
	if err := filesystem.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	// The identity goes last, so a crash leaves a node that finds its log missing and gets here again.
	for _, name := range []string{logDirectory, shardsDirectory, clusterDirectory} {
		if err := filesystem.Rename(filepath.Join(config.DataDirectory, name), filepath.Join(destination, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if !lost.hadIdentity {
		return nil
	}
	// Whatever could not be linked is still in destination.
	if err := shard.LinkAsRetired(config.Environment.FS, filepath.Join(destination, shardsDirectory), filepath.Join(config.DataDirectory, shardsDirectory)); err != nil {
		config.Logger.Warn("some of the moved files are no source for repairs", "error", err)
	}
	return nil
}
