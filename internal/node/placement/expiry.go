package placement

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/deadline"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// This file stores the expiry rules, which package expiry executes.

const (
	// maxExpiryRuleCount bounds every delta of the state, which has all rules.
	maxExpiryRuleCount = 32
	defaultExpiryRate  = 30_000
)

// GetExpiryPolicy returns the expiry rules with their confirmation. It takes no lock.
func (a *Agent) GetExpiryPolicy() wire.ExpiryPolicy {
	confirmedAt := a.confirmation.getTime()
	state := a.getState()
	if state.GetIsUnconfirmed() {
		confirmedAt = time.Time{}
	}
	return wire.ExpiryPolicy{Rules: state.GetExpiryRules(), ShardCount: state.GetConfig().GetShardCount(), ConfirmedAt: confirmedAt}
}

func (s adminService) AddExpiryRule(ctx context.Context, request *rootdiffv1.AddExpiryRuleRequest) (*rootdiffv1.ExpiryRule, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_AddExpiryRule_FullMethodName, request, (*leader).addExpiryRule)
}

func (s adminService) ListExpiryRules(ctx context.Context, request *rootdiffv1.ListExpiryRulesRequest) (*rootdiffv1.ListExpiryRulesResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_ListExpiryRules_FullMethodName, request, (*leader).listExpiryRules)
}

func (s adminService) RemoveExpiryRule(ctx context.Context, request *rootdiffv1.RemoveExpiryRuleRequest) (*rootdiffv1.RemoveExpiryRuleResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_RemoveExpiryRule_FullMethodName, request, (*leader).removeExpiryRule)
}

func findExpiryRule(rules []*rootdiffv1.ExpiryRule, prefix []byte) (index int, found bool) {
	return slices.BinarySearchFunc(rules, prefix, func(rule *rootdiffv1.ExpiryRule, prefix []byte) int { return bytes.Compare(rule.Prefix, prefix) })
}

func (l *leader) addExpiryRule(ctx context.Context, request *rootdiffv1.AddExpiryRuleRequest) (*rootdiffv1.ExpiryRule, error) {
	rule := &rootdiffv1.ExpiryRule{Prefix: request.Rule.GetPrefix(), Field: request.Rule.GetField(), Rate: cmp.Or(request.Rule.GetRate(), defaultExpiryRate)}
	if err := deadline.ValidateRule(rule.Prefix, rule.Field); err != nil {
		return nil, err
	}
	// If two clocks disagree, the earlier could suspend the rule at once, and the later could miss a jump.
	earliest, latest, isKnown := l.machine.group.GetQuorumTime(time.Now())
	if !isKnown {
		return nil, errNotLeader
	} else if latest.Sub(earliest) > time.Minute {
		return nil, apierror.New(apierror.Unavailable, "the clocks of the metadata voters that answer differ by %s", latest.Sub(earliest).Round(time.Second))
	}
	rule.AddedUnixMs = earliest.UnixMilli()
	err := l.mutate(ctx, func(d *draft) error {
		rules := slices.Clone(d.ExpiryRules)
		index, found := findExpiryRule(rules, rule.Prefix)
		switch {
		case found && rules[index].Field != rule.Field:
			return apierror.New(apierror.ConditionFailed, `prefix %q has a rule for the field %q; run "rootdiff expiry remove" first`, rule.Prefix, rules[index].Field)
		case found:
			rules[index] = rule
		default:
			rules = slices.Insert(rules, index, rule)
		}
		if err := wire.CheckSize("number of expiry rules", len(rules), maxExpiryRuleCount); err != nil {
			return err
		}
		d.ExpiryRules, d.isChanged = rules, true
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rule, nil
}

func (l *leader) removeExpiryRule(ctx context.Context, request *rootdiffv1.RemoveExpiryRuleRequest) (*rootdiffv1.RemoveExpiryRuleResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		index, found := findExpiryRule(d.ExpiryRules, request.Prefix)
		if !found {
			return apierror.New(apierror.NotFound, `no expiry rule has the prefix %.256q; see "rootdiff expiry list"`, request.Prefix)
		}
		d.ExpiryRules, d.isChanged = slices.Delete(slices.Clone(d.ExpiryRules), index, index+1), true
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A node checks its copy just before each proposal. A small part of the lifetime covers that interval and the commit.
	removedAt, remainingWait := time.Now(), wire.ExpiryPolicyLifetime/20
	if unconfirmedIDs := l.awaitDistribution(ctx); len(unconfirmedIDs) > 0 {
		remainingWait += max(wire.ExpiryPolicyLifetime-time.Since(removedAt), 0)
	}
	return &rootdiffv1.RemoveExpiryRuleResponse{RemainingWaitMs: uint32(remainingWait.Milliseconds())}, nil
}

func (l *leader) listExpiryRules(context.Context, *rootdiffv1.ListExpiryRulesRequest) (*rootdiffv1.ListExpiryRulesResponse, error) {
	response, reports := &rootdiffv1.ListExpiryRulesResponse{}, l.getReports(time.Now())
	for _, rule := range l.agent.getState().ExpiryRules {
		sum := &rootdiffv1.ExpiryStatus{Rule: rule}
		for _, report := range reports {
			for _, status := range report.ExpiryStatuses {
				if wire.IsSameRule(status.Rule, rule) {
					sum.ShardCount, sum.SuspendedShardCount = sum.ShardCount+status.ShardCount, sum.SuspendedShardCount+status.SuspendedShardCount
					sum.ExpiredCount, sum.InvalidCount = sum.ExpiredCount+status.ExpiredCount, sum.InvalidCount+status.InvalidCount
					sum.PassMs = max(sum.PassMs, status.PassMs)
				}
			}
		}
		response.Rules = append(response.Rules, sum)
	}
	return response, nil
}
