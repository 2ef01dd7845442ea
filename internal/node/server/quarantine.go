package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// maxRejoinAddresses bounds the peers that a node which lost its log asks to readmit it.
const maxRejoinAddresses = 8

// lostLogError reports that the node no longer knows its votes and acknowledgements.
type lostLogError struct {
	cause         error
	peerAddresses []string
}

func (e *lostLogError) Error() string { return e.cause.Error() }

// newLostLogError returns a lostLogError if other replicas can rebuild this node, and else a plain error.
func (n *node) newLostLogError(cause error) error {
	topology := n.agent.GetTopology()
	if topology.GetReplicaCount() == 1 {
		return fmt.Errorf("%w, and the cluster has no other replica; restore a backup", cause)
	}
	lost := &lostLogError{cause: cause}
	for _, peer := range topology.GetNodes() {
		if peer.Id != n.identity.NodeID && len(lost.peerAddresses) < maxRejoinAddresses {
			lost.peerAddresses = append(lost.peerAddresses, peer.GrpcAddress)
		}
	}
	return lost
}

// quarantineData moves the node's state aside, so that it rejoins as if its disk were empty. Nothing
// is deleted, since the files may hold the last copy of something.
func quarantineData(config Config, lost *lostLogError) error {
	destination := filepath.Join(config.DataDirectory, "damaged-"+time.Now().UTC().Format("20060102T150405.000"))
	config.Logger.Error("the log is lost; rejoining with new replicas. Delete the moved files once the cluster is healthy", "error", lost.cause, "moved_to", destination)
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	// The identity goes last, so a crash leaves a node that finds its log missing and gets here again.
	for _, name := range []string{logDirectory, shardsDirectory, placementDirectory} {
		if err := os.Rename(filepath.Join(config.DataDirectory, name), filepath.Join(destination, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
