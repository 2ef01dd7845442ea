package wire

import (
	"bytes"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// ExpiryPolicyLifetime is for how long after its confirmation a node deletes under its copy of the expiry rules.
const ExpiryPolicyLifetime = 10 * time.Second

// ExpiryPolicy is a node's copy of the expiry rules.
type ExpiryPolicy struct {
	// Rules is immutable.
	Rules      []*rootdiffv1.ExpiryRule
	ShardCount uint32
	// ConfirmedAt is as in RetentionPolicy.
	ConfirmedAt time.Time
}

// IsSameRule reports whether two rules are from the same request.
func IsSameRule(first, second *rootdiffv1.ExpiryRule) bool {
	return first.GetAddedUnixMs() == second.GetAddedUnixMs() && bytes.Equal(first.GetPrefix(), second.GetPrefix())
}

// IsInForce reports whether the node may begin deletes under rule at now.
func (p ExpiryPolicy) IsInForce(rule *rootdiffv1.ExpiryRule, now time.Time) bool {
	return now.Sub(p.ConfirmedAt) < ExpiryPolicyLifetime && slices.ContainsFunc(p.Rules, func(other *rootdiffv1.ExpiryRule) bool { return IsSameRule(rule, other) })
}
