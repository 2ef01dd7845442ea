package historysync

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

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
