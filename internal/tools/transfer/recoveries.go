package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const recoveryCheckInterval = 2 * time.Second

// ErrRecovered is wrapped by the error of a bulk write whose acknowledged steps a recovery may have lost.
var ErrRecovered = errors.New(`"rootdiff cluster recover" has restarted a shard meanwhile`)

// Recoveries is Topology.RecoveryGenerations from before the first step of a bulk write.
type Recoveries map[uint32]uint64

// hasLater reports whether current has a recovery that r lacks.
func (r Recoveries) hasLater(current Recoveries) bool {
	for shard, generation := range current {
		if generation > r[shard] {
			return true
		}
	}
	return false
}

// CheckUnchanged follows the last step, and returns outcome_unknown after a later recovery.
func (r Recoveries) CheckUnchanged(ctx context.Context, store *client.Client) error {
	topology, _ := store.GetTopology(ctx) // Every step is acknowledged, which a later outage does not change.
	if r.hasLater(topology.GetRecoveryGenerations()) {
		return fmt.Errorf("%w: %w", apierror.New(apierror.OutcomeUnknown, "acknowledged writes may be lost"), ErrRecovered)
	}
	return nil
}

// Monitor returns a context that ends with the error of CheckUnchanged, for a bulk write that may have no last step.
func (r Recoveries) Monitor(parent context.Context, store *client.Client) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for wait.Sleep(ctx, recoveryCheckInterval) {
			if err := r.CheckUnchanged(ctx, store); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
