package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	diffReaderCount = 3
	diffTimeout     = 5 * time.Second
	maxDiffRetries  = 3
)

type deliveredRoot struct {
	Root
	cursor client.Cursor
	at     time.Duration
}

// addDeliveredRoot keeps r.delivered in position order. It needs r.mutex.
func (r *run) addDeliveredRoot(shard uint32, root deliveredRoot) {
	latest := r.history.Initial[shard].Root
	if roots := r.delivered[shard]; len(roots) > 0 {
		latest = roots[len(roots)-1].Root
	}
	if root.Position.compare(latest.Position) > 0 {
		r.delivered[shard] = append(r.delivered[shard], root)
	}
}

// readRoots records the current roots and returns their positions, by shard.
func (r *run) readRoots(ctx context.Context, store *client.Client) ([]Position, error) {
	call := r.getTime()
	roots, err := store.ListShards(ctx, r.shards...)
	if err != nil {
		return nil, err
	}
	now := r.getTime()
	positions := make([]Position, len(r.shards))
	r.record(func(h *History) {
		for _, listed := range roots {
			root := convertRoot(listed.Position, listed.Root)
			positions[listed.Shard] = root.Position
			h.RootReads = append(h.RootReads, RootRead{listed.Shard, root, call, now})
			r.addDeliveredRoot(listed.Shard, deliveredRoot{root, listed.Cursor, now})
		}
	})
	return positions, nil
}

func (r *run) runDiffReader(ctx context.Context, index int) {
	random := r.newRandom("diff reader", index)
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 150*time.Millisecond))) {
		if r.isPaused.Load() {
			continue
		}
		if random.IntN(5) == 0 {
			readContext, cancel := context.WithTimeout(ctx, readTimeout)
			_, _ = r.readRoots(readContext, r.clients[index%clientCount]) // A failed read promises nothing.
			cancel()
		}
		if diff, options := r.drawDiff(random); diff != nil {
			r.readDiff(ctx, random, diff, options)
		}
	}
}

// drawDiff returns nil if the chosen shard has no delivered root yet.
func (r *run) drawDiff(random *rand.Rand) (*Diff, client.DiffOptions) {
	diff := &Diff{Shard: uint32(random.IntN(len(r.shards))), Filter: r.drawFilter(random), UsesHTTP: random.IntN(5) == 0}
	options := client.DiffOptions{Shard: diff.Shard, Prefixes: convertPrefixes(diff.Filter.Prefixes), KeysOnly: diff.Filter.KeysOnly, OldValues: diff.Filter.OldValues}
	r.mutex.Lock()
	roots, otherRoots := r.delivered[diff.Shard], r.delivered[(int(diff.Shard)+1)%len(r.shards)]
	r.mutex.Unlock()
	if len(roots) == 0 || len(otherRoots) == 0 {
		return nil, options
	}
	drawCursor := func(root deliveredRoot) client.Cursor {
		if random.IntN(3) == 0 {
			return client.NewRootCursor(tree.Hash(root.Hash))
		}
		return root.cursor
	}
	// The ages are: recent, anywhere in the retention period, just within it, just past it, and oldest.
	retention, now := r.history.Retention, r.getTime()
	age := []time.Duration{
		drawDuration(random, 0, 200*time.Millisecond), drawDuration(random, 0, min(retention, now)), drawDuration(random, 0, min(retention, now)),
		retention - drawDuration(random, 0, time.Second), drawDuration(random, retention, getExpiryAge(retention)), drawDuration(random, now*9/10, now),
	}[random.IntN(6)]
	fromIndex := min(sort.Search(len(roots), func(i int) bool { return roots[i].at >= now-age }), len(roots)-1)
	from := roots[fromIndex]
	switch choice := random.IntN(20); {
	case choice == 0:
		invented := Root{Hash: hashValue(r.newValue(random, 16))}
		diff.From, diff.IsFromInvalid, options.From = &invented, true, client.NewRootCursor(tree.Hash(invented.Hash))
		return diff, options
	case choice == 1 && len(r.shards) > 1:
		foreign := otherRoots[len(otherRoots)-1]
		diff.From, diff.IsFromInvalid, options.From = &foreign.Root, true, drawCursor(foreign)
		return diff, options
	case choice > 3:
		diff.From, options.From = &from.Root, drawCursor(from)
	}
	if random.IntN(2) == 0 {
		to := roots[fromIndex+random.IntN(len(roots)-fromIndex)]
		diff.To, options.To = &to.Root, drawCursor(to)
	}
	return diff, options
}

// readDiff reads and records a diff. It often abandons a call after a page and resumes on another client.
func (r *run) readDiff(ctx context.Context, random *rand.Rand, diff *Diff, options client.DiffOptions) {
	diff.Call = r.getTime()
	var firstPageAt time.Duration
	for failureCount := 0; failureCount < maxDiffRetries && ctx.Err() == nil; {
		if len(diff.Targets) > 0 {
			diff.ResumeCount++
		}
		attemptCall := r.getTime()
		callContext, cancel := context.WithTimeout(ctx, diffTimeout)
		readPages := r.clients[random.IntN(clientCount)].Diff
		if diff.UsesHTTP {
			readPages = func(ctx context.Context, options client.DiffOptions, handler func(client.Page) error) error {
				return r.diffThroughHTTP(ctx, r.drawHTTPAddress(random), options, handler)
			}
		}
		err := readPages(callContext, options, func(page client.Page) error {
			if len(diff.Targets) == 0 {
				diff.TargetCall, firstPageAt = attemptCall, r.getTime()
			}
			if target := convertRoot(page.Position, page.Root); !slices.Contains(diff.Targets, target) {
				diff.Targets = append(diff.Targets, target)
			}
			diff.Changes, diff.IsDone, options.From = append(diff.Changes, convertChanges(page.Changes, diff.Filter)...), page.Done, page.Cursor
			if !page.Done && random.IntN(2) == 0 {
				return errInjected
			}
			return nil
		})
		cancel()
		if errors.Is(err, errInjected) || ctx.Err() != nil {
			continue
		}
		if err == nil {
			if !diff.IsDone {
				r.recordFailure("%s returned no error and no last page", diff)
			}
			break
		}
		diff.Error, diff.IsRefused = err.Error(), errors.Is(err, client.ErrResnapshotRequired)
		if errors.Is(err, client.ErrInvalidArgument) && !diff.IsFromInvalid {
			r.recordFailure("%s is valid, and failed with: %v", diff, err)
		}
		failureCount++
		if diff.IsRefused {
			break
		}
	}
	diff.Return, diff.IsFailed = r.getTime(), !diff.IsDone && !diff.IsRefused && ctx.Err() == nil
	r.record(func(h *History) {
		h.Diffs = append(h.Diffs, diff)
		if diff.To == nil && len(diff.Targets) > 0 {
			h.RootReads = append(h.RootReads, RootRead{diff.Shard, diff.Targets[0], diff.Call, firstPageAt})
		}
	})
}
