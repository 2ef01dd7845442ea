//go:build !linux

package localcluster

import (
	"context"
	"errors"
)

var errNoNamespaces = errors.New("network namespaces need Linux")

// IsInOwnNetwork reports whether RunInOwnNetwork started this process.
func IsInOwnNetwork() bool { return false }

// RunInOwnNetwork fails on this system.
func RunInOwnNetwork(context.Context) (exitCode int, err error) { return 0, errNoNamespaces }

func (c *Cluster) preparePacketFilter() error { return errNoNamespaces }
