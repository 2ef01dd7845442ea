package registry

import (
	"context"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// HoldConsumer places a hold. It covers the slots in the response at once. A new slot is covered from the moment that its
// shard has applied the hold, so the call waits for all shards, until ctx ends.
func (l *Leader) HoldConsumer(ctx context.Context, request *rootdiffv1.HoldConsumerRequest) (*rootdiffv1.HoldConsumerResponse, error) {
	if err := l.runTransaction(ctx, func(t *transaction) error { return t.placeHold(request.Name, request.LimitMs) }); err != nil {
		return nil, err
	}
	const pollInterval = wire.ConsumerReportInterval / 100
	for version := l.metadata.GetState().Holds.Version; ; {
		pending := slices.DeleteFunc(listAppliedSlots(l.metadata), func(applied appliedSlots) bool { return applied.version >= version })
		if len(pending) == 0 {
			return &rootdiffv1.HoldConsumerResponse{Consumers: l.listInstances(request.Name)}, nil
		}
		if l.term.Err() != nil || !wait.Sleep(ctx, pollInterval) {
			return nil, apierror.New(apierror.OutcomeUnknown,
				`the hold is stored and covers the slots in "rootdiff consumer list", but %d shards have not confirmed it, and may serve a new slot without it; repeat the command`,
				len(pending))
		}
	}
}

// ReleaseConsumer ends a hold.
func (l *Leader) ReleaseConsumer(ctx context.Context, request *rootdiffv1.ReleaseConsumerRequest) (*rootdiffv1.ReleaseConsumerResponse, error) {
	return &rootdiffv1.ReleaseConsumerResponse{}, l.runTransaction(ctx, func(t *transaction) error { return t.releaseHold(request.Name) })
}

// RemoveConsumer forgets instances and groups. With OfflineOnly it also forgets the offline slots of an online instance.
func (l *Leader) RemoveConsumer(ctx context.Context, request *rootdiffv1.RemoveConsumerRequest) (*rootdiffv1.RemoveConsumerResponse, error) {
	var removed []*rootdiffv1.ConsumerStatus
	err := l.runTransaction(ctx, func(t *transaction) (err error) {
		removed, err = t.removeConsumer(request)
		return err
	})
	if err == nil && slices.ContainsFunc(removed, (*rootdiffv1.ConsumerStatus).GetIsGroup) {
		err = l.groups.RemoveGroups(ctx, removed)
	}
	if err != nil {
		return nil, err
	}
	return &rootdiffv1.RemoveConsumerResponse{Consumers: removed}, nil
}

// removeConsumer removes the selected records, and returns their instances and the selected groups.
func (t *transaction) removeConsumer(request *rootdiffv1.RemoveConsumerRequest) (removed []*rootdiffv1.ConsumerStatus, _ error) {
	t.needsQuorum = true
	keptCount, selected := 0, map[instanceKey][]*record{}
	isSelected := func(instance string, isOnline bool) bool {
		if request.Instance != nil && instance != *request.Instance || request.OfflineOnly && isOnline {
			keptCount++
			return false
		}
		return true
	}
	for _, group := range t.leader.listInstances(request.Name) {
		if group.IsGroup && isSelected(group.Instance, group.IsOnline) {
			removed = append(removed, group)
		}
	}
	var unlisted []*record
	for key, r := range t.getNewest() {
		switch {
		case key.name != request.Name || isGroup(r):
		case !isListed(r):
			unlisted = append(unlisted, r)
		case isSelected(key.instance, isOnline(r, t.nowUnixMs)):
			selected[getInstanceKey(r)] = append(selected[getInstanceKey(r)], r)
		}
	}
	switch {
	case keptCount == 0 && findHold(t.holds, request.Name) != nil:
		return nil, apierror.New(apierror.ConditionFailed, `consumer %q has a hold; run "rootdiff consumer release" before removing its last instance`, request.Name)
	case len(removed)+len(selected) == 0:
		return nil, apierror.New(apierror.NotFound, `no instance of consumer %q matches; see "rootdiff consumer list"`, request.Name)
	}
	for _, records := range selected {
		status := t.leader.describeInstance(records, t.nowUnixMs)
		addExpiry(status, t.state, t.nowUnixMs)
		removed = append(removed, status)
		for _, r := range records {
			t.replaceRecord(getKey(r), nil)
		}
	}
	if request.Instance == nil { // The ranges of a migrated hold belong to no instance.
		for _, r := range unlisted {
			t.replaceRecord(getKey(r), nil)
		}
	}
	sortConsumers(removed)
	return removed, nil
}
