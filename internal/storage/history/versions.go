package history

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// ScanVersions calls visit, until that returns false, for each version that was published after from and up to to,
// and that follows after. The calls are in the order of VersionID, and their arguments are valid during the call.
// A read error ends the scan at the damaged part, so another replica can continue it after the last version.
//
// In a gap after held roots it omits the versions that no remaining root has, and a version's generation may
// be that of an expired root. It then belongs to the next root.
func (f *Frozen) ScanVersions(from, to wire.Root, after VersionID, visit func(*Version) bool) error {
	return f.read(func(r *reader) error {
		locatedFrom, err := r.locateRoot(from)
		if err != nil {
			return err
		}
		locatedTo, err := r.locateRoot(to)
		if err != nil {
			return err
		}
		r.startScan()
		var versions plan
		if err := versions.addVersionSources(r, locatedFrom, locatedTo); err != nil {
			return err
		}
		if err := versions.seek(tree.Range{Start: after.Key}); err != nil {
			return err
		}
		var history keyHistory
		var current Version
		for versions.hasNext() {
			if err := versions.readNextHistory(&history); err != nil {
				return err
			}
			for _, state := range history.states[min(1, len(history.states)):] {
				current = Version{VersionID{history.key, state.generation}, current.Value, !state.value.isPresent(), state.depth}
				if current.Compare(after) <= 0 {
					continue
				}
				current.Value = slices.Grow(current.Value[:0], int(state.value.size))[:state.value.size]
				if err := r.readStoredValue(history.key, state.value, current.Value); err != nil || !visit(&current) {
					return err
				}
			}
		}
		return nil
	})
}
