package rpc

import (
	"context"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ClusterPin keeps the Go client's calls with one context on the first cluster that any of them has used. A job whose
// earlier writes are lost with a replaced cluster must not complete on its successor.
type ClusterPin struct {
	clusterID  atomic.Pointer[string]
	isReplaced atomic.Bool
}

type clusterPinKey struct{}

// WithClusterPin returns a context with a new ClusterPin.
func WithClusterPin(ctx context.Context) context.Context {
	return context.WithValue(ctx, clusterPinKey{}, new(ClusterPin))
}

// GetClusterPin returns the pin of ctx, or nil.
func GetClusterPin(ctx context.Context) *ClusterPin {
	pin, _ := ctx.Value(clusterPinKey{}).(*ClusterPin)
	return pin
}

// CheckCluster fails if p, which may be nil, has been used with another clusterID.
func (p *ClusterPin) CheckCluster(clusterID []byte) error {
	if p == nil {
		return nil
	}
	if p.clusterID.Load() == nil {
		p.clusterID.CompareAndSwap(nil, new(string(clusterID)))
	}
	expected := *p.clusterID.Load()
	if expected != string(clusterID) {
		p.isReplaced.Store(true)
		return apierror.New(apierror.Unavailable, "cluster ID changed from %x to %x; run the command again from its start", expected, string(clusterID))
	}
	return nil
}

// IsReplaced reports whether CheckCluster has failed.
func (p *ClusterPin) IsReplaced() bool { return p.isReplaced.Load() }
