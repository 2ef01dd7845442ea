package historysync

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// VerifyPeerFiles succeeds if one peer has all history, and has verified every file of its last flush during the call.
// That flush must have reached generation.
func (f *Fetcher) VerifyPeerFiles(ctx context.Context, generation uint64) error {
	return f.verifyFirstOffer(ctx, func(offer fileOffer) bool {
		if generation == 0 {
			return len(offer.Files) > 0
		}
		return f.hasFlushed(ctx, offer.source, generation)
	})
}

// VerifyPeerCopy is VerifyPeerFiles for a peer that has reached each of roots. It may have yet to flush them, as on an
// idle shard, and then has their entries in its log.
func (f *Fetcher) VerifyPeerCopy(ctx context.Context, roots []wire.Root) error {
	return f.verifyFirstOffer(ctx, func(offer fileOffer) bool {
		return !slices.ContainsFunc(roots, func(root wire.Root) bool {
			if root.Generation == 0 || f.hasFlushed(ctx, offer.source, root.Generation) {
				return false
			}
			_, err := f.querySource(ctx, offer.source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_VERSIONS, From: root.ToProto(), To: root.ToProto()})
			return err != nil
		})
	})
}

// hasFlushed relies on a peer offering its state files for a target only if its last flush is not past that.
func (f *Fetcher) hasFlushed(ctx context.Context, source Source, generation uint64) bool {
	previous := wire.Root{Position: wire.Position{Generation: generation - 1}}
	answer, _ := f.querySource(ctx, source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_STATE_FILES, To: previous.ToProto()})
	return answer.GetError() != ""
}

func (f *Fetcher) verifyFirstOffer(ctx context.Context, isEligible func(fileOffer) bool) error {
	offers, err := f.listBestOffers(ctx, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILES}, nil)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(offers, isEligible)
	if index < 0 {
		return ErrNoIntactPeer
	}
	offer := offers[index]
	f.closeSourcesExcept(offer.source)
	// The offer omits the segment files if there are runs. Both lists are of the same frozen store.
	lastRoot := wire.Root{Position: wire.Position{Generation: math.MaxUint64}}
	state, err := f.querySource(ctx, offer.source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_STATE_FILES, To: lastRoot.ToProto()})
	if err != nil {
		return err
	}
	isVerified := map[history.FileInfo]bool{}
	for _, file := range slices.Concat(offer.Files, state.Files) {
		if isVerified[parseFile(file)] {
			continue
		}
		if err := f.copyFile(ctx, offer.source, file, io.Discard); err != nil {
			return fmt.Errorf("verify file %s: %w", file.Name, err)
		}
		isVerified[parseFile(file)] = true
	}
	return nil
}

// VerifyChanges succeeds if the sources can read every retained version after from and up to target.
func (f *Fetcher) VerifyChanges(ctx context.Context, from, target wire.Root) error {
	if from.Compare(target.Position) >= 0 {
		return nil
	}
	// If from has expired, its successors may have too, or be held.
	if _, err := f.fetchRoots(ctx, from, target); err != nil {
		from, err = f.FindFirstRoot(ctx)
		if err != nil || from.Compare(target.Position) >= 0 {
			return err
		}
	}
	return f.fetchSpans(ctx, from, target, func(*span) error { return nil })
}

// VerifyChangesThrough is VerifyChanges up to the root that includes the log entry at index.
func (f *Fetcher) VerifyChangesThrough(ctx context.Context, from wire.Root, index uint64) error {
	target, err := f.findRootWithEntry(ctx, from, index)
	if err != nil {
		// from may have expired.
		if target, err = f.FindFirstRoot(ctx); err == nil {
			target, err = f.findRootWithEntry(ctx, target, index)
		}
	}
	if err != nil {
		return err
	}
	return f.VerifyChanges(ctx, from, target)
}

// findRootWithEntry returns the first root from start on whose generation is at least index. The entry at index may
// have changed nothing, so an earlier root qualifies if it is the last of every source.
func (f *Fetcher) findRootWithEntry(ctx context.Context, start wire.Root, index uint64) (wire.Root, error) {
	maxRoot := wire.Root{Position: wire.Position{Epoch: math.MaxUint64, Generation: math.MaxUint64}}
	for start.Generation < index {
		roots, err := f.fetchRoots(ctx, start, maxRoot)
		if err != nil && f.isLastRoot(ctx, start) {
			break
		} else if err != nil {
			return start, err
		}
		for ; len(roots) > 0 && start.Generation < index; roots = roots[1:] {
			start = roots[0].Root
		}
	}
	return start, nil
}

// isLastRoot reports whether every source has root, and none after it.
func (f *Fetcher) isLastRoot(ctx context.Context, root wire.Root) bool {
	sources := f.listSources()
	return len(sources) > 0 && !slices.ContainsFunc(sources, func(source Source) bool {
		answer, _ := f.querySource(ctx, source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_ROOTS, From: root.ToProto()})
		// Further lines are the errors of LocalSource.Fallbacks.
		firstError, _, _ := strings.Cut(answer.GetError(), "\n")
		return firstError != newLastRootError(root).Error()
	})
}
