package history

import (
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Consumers that start their live diffs together have many different roots, and few of them need any change. One scan of the
// versions since the oldest root serves them all.

// LiveOrigin is a root from which a consumer needs a live diff.
type LiveOrigin struct {
	Root wire.Root
	// Err is set by the read, if Root is unknown or too old.
	Err error
}

// LivePick selects the change of a written key from the root of an origin.
type LivePick struct {
	KeyIndex       int
	FromGeneration uint64
}

// listPickedChanges is listChanges for a request with Origins.
func (d *LiveDiff) listPickedChanges(request *LiveDiffRequest) error {
	b := &d.builder
	to, err := b.reader.locateRoot(request.To)
	if err != nil {
		return err
	}
	oldest := to
	for index := range request.Origins {
		origin := &request.Origins[index]
		var from locatedRoot
		if from, origin.Err = b.reader.locateRecentRoot(origin.Root, to, request.MinSupersededMs); origin.Err == nil && from.root.Generation < oldest.root.Generation {
			oldest = from
		}
	}
	if err := b.plan.addVersionSources(b.reader, oldest, to); err != nil {
		return err
	}
	// The states of key i are d.states[d.stateEnds[i]:d.stateEnds[i+1]].
	d.Changes, d.states, d.stateEnds = d.Changes[:0], d.states[:0], append(d.stateEnds[:0], 0)
	var history keyHistory
	err = b.scanPrefixes(func() error {
		if err := b.plan.readNextHistory(&history); err != nil || len(history.states) < 2 {
			return err
		}
		if history.versionCount > request.MaxVersionCount {
			return ErrLongDiff
		}
		b.keys, d.states = append(b.keys, history.key...), append(d.states, history.states...)
		d.stateEnds = append(d.stateEnds, len(d.states))
		d.Changes = append(d.Changes, LiveChange{Change: wire.Change{Key: b.keys[len(b.keys)-len(history.key):]}, Generation: d.states[len(d.states)-1].generation})
		return nil
	})
	if err != nil {
		return err
	}
	for _, pick := range request.Pick(d.Changes) {
		states := d.states[d.stateEnds[pick.KeyIndex]:d.stateEnds[pick.KeyIndex+1]]
		before, last := sort.Search(len(states)-1, func(index int) bool { return states[index+1].generation > pick.FromGeneration }), &states[len(states)-1]
		b.changes = append(b.changes, change{key: d.Changes[pick.KeyIndex].Key, transition: transition{states[before].value, last.value, last.depth}})
	}
	return nil
}
