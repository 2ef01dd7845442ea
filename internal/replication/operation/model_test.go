package operation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/undomodel"
)

var modelSeedCount = flag.Uint64("model.seeds", 10_000, "number of histories of TestSelectionEqualsModel")

// generationsPerEntry leaves room for the generations that a repair invents.
const generationsPerEntry = 3

type version struct {
	generation uint64
	value      string
}

// keyModel is one key on a shard whose clock equals its log index.
type keyModel struct {
	*testing.T
	random    *rand.Rand
	table     *Table
	index     uint64
	horizonMs uint64
	// roots holds the generation of each root, and states the key's state there.
	roots    []uint64
	states   []*undomodel.State
	versions []version

	operations []modelOperation
	counts     map[string]int
}

type modelOperation struct {
	Header
	target undomodel.Target
	// startIndex is the index in roots of a root before the operation's first run, and fromIndex that of one before its target's.
	startIndex, fromIndex int
}

func newKeyModel(t *testing.T, seed uint64) *keyModel {
	return &keyModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), table: NewTable(), index: generationsPerEntry, roots: []uint64{0},
		states: []*undomodel.State{undomodel.NewState()}}
}

func getPosition(generation uint64) wire.Position {
	return wire.Position{Epoch: min(generation, 1), Generation: generation}
}

func (m *keyModel) getState() *undomodel.State { return m.states[len(m.states)-1] }

func (m *keyModel) isRetained(position wire.Position) (bool, error) {
	for index, generation := range m.roots {
		if generation == position.Generation {
			return index == len(m.roots)-1 || m.roots[index+1] >= m.horizonMs, nil
		}
	}
	return false, fmt.Errorf("position %s is no root", position)
}

func (m *keyModel) isRootRetained(index int) bool {
	isRetained, _ := m.isRetained(getPosition(m.roots[index]))
	return isRetained
}

// addRoot publishes the entry at m.index, with a version if state is new.
func (m *keyModel) addRoot(state *undomodel.State) {
	if state != m.getState() {
		// A repair may record the version before the root, at it, or both.
		for _, distance := range [][]uint64{{0}, {0}, {0}, {1}, {2, 0}}[m.random.IntN(5)] {
			m.versions = append(m.versions, version{m.index - distance, state.Value})
		}
	}
	m.roots, m.states = append(m.roots, m.index), append(m.states, state)
}

func (m *keyModel) getNextAuthor(id ID) undomodel.Author {
	return undomodel.Author{Operation: id, Time: m.index + generationsPerEntry}
}

func (m *keyModel) applyCommand(header *Header, state *undomodel.State, writesOtherKeys bool) {
	m.index += generationsPerEntry
	header.FenceIndex = m.table.GetStatus(ID{}).FenceIndex
	hasVersions := state != m.getState() || writesOtherKeys
	outcome, err := m.table.Apply(&Command{Header: *header}, Entry{getPosition(m.roots[len(m.roots)-1]), m.index, m.index}, func() (Result, bool, error) {
		return Result{}, hasVersions, nil
	})
	if err != nil || outcome.Refusal != nil || outcome.IsFenced {
		m.Fatalf("command %+v: outcome %+v, error %v", header, outcome, err)
	}
	if hasVersions {
		m.addRoot(state)
	}
}

// runStep begins a run whose only step leads to the state that getState returns.
func (m *keyModel) runStep(operation *modelOperation, getState func(undomodel.Author) *undomodel.State) {
	operation.RunID, operation.Sequence = m.random.Uint64(), 0
	m.applyCommand(&operation.Header, m.getState(), false)
	operation.Sequence = 1
	m.applyCommand(&operation.Header, getState(m.getNextAuthor(operation.ID)), m.random.IntN(4) == 0)
}

func (m *keyModel) runWrite(operation *modelOperation, value string) {
	m.runStep(operation, func(author undomodel.Author) *undomodel.State { return m.getState().Write(author, value) })
}

// readNodes returns what a scan of window would.
func (m *keyModel) readNodes(window *Window) (generations []uint64, values []string) {
	if isRetained, err := m.isRetained(window.Start); !isRetained {
		m.Fatalf("the window starts at %s, which is not retained: %v", window.Start, err)
	}
	generations, values = []uint64{m.random.Uint64N(m.index)}, []string{""}
	for _, next := range m.versions {
		last := len(generations) - 1
		switch {
		case next.generation <= window.Start.Generation:
			values[0] = next.value
		case last > 0 && window.IsSameChange(generations[last], next.generation):
			generations[last], values[last] = next.generation, next.value
		default:
			generations, values = append(generations, next.generation), append(values, next.value)
		}
	}
	return generations, values
}

func (m *keyModel) selectRevert(target Target) (_ Action, value string) {
	window, err := m.table.OpenRevertWindow(target, m.isRetained)
	require.NoError(m, err)
	if window.IsEmpty() {
		return Ignore, ""
	}
	generations, values := m.readNodes(window)
	action, index := window.SelectRevert(generations, func(first, second int) bool { return values[first] == values[second] })
	return action, values[index]
}

// checkAction returns the key's next state. Only after an expiry may a selection skip a key that the model changes.
func (m *keyModel) checkAction(kind string, action Action, value string, expected *undomodel.State) *undomodel.State {
	isChanged := expected != m.getState()
	if isChanged && action == Skip && m.horizonMs > 0 {
		m.counts["skips for an expiry"]++
		return m.getState()
	}
	if isChanged != (action == Change) || isChanged && value != expected.Value {
		m.Fatalf("%s: expected change %t to %q, actual action %d to %q; versions %v", kind, isChanged, expected.Value, action, value, m.versions)
	}
	m.counts[fmt.Sprint(kind, " with action ", action)]++
	return expected
}

// drawOperation returns an earlier operation of the kind, or else a new one.
func (m *keyModel) drawOperation(isUndo bool) (operation *modelOperation, isNew bool) {
	if index := m.random.IntN(2*len(m.operations) + 1); index < len(m.operations) && m.operations[index].IsUndo == isUndo {
		return &m.operations[index], false
	}
	m.operations = append(m.operations, modelOperation{Header: Header{ID: ID{byte(len(m.operations) + 1)}, IsUndo: isUndo}, startIndex: len(m.roots) - 1})
	return &m.operations[len(m.operations)-1], true
}

func (m *keyModel) drawTarget(undo *modelOperation, earlier []modelOperation) {
	if len(earlier) == 0 || m.random.IntN(6) == 0 {
		undo.fromIndex = m.random.IntN(len(m.roots))
		from, to := m.roots[undo.fromIndex], m.roots[undo.fromIndex+m.random.IntN(len(m.roots)-undo.fromIndex)]
		undo.Target, undo.target = Target{From: getPosition(from), To: getPosition(to)}, undomodel.MatchPeriod(from, to)
		return
	}
	reverted := earlier[max(m.random.IntN(len(earlier)), m.random.IntN(len(earlier)))]
	undo.Target, undo.target, undo.fromIndex = Target{ID: reverted.ID}, undomodel.MatchOperation(reverted.ID), reverted.startIndex
	if to := m.roots[m.random.IntN(len(m.roots))]; m.random.IntN(6) == 0 && to > 0 {
		undo.Target.To, undo.target = getPosition(to), func(author undomodel.Author) bool { return author.Operation == reverted.ID && author.Time <= to }
	}
}

func (m *keyModel) runUndo() {
	undo, isNew := m.drawOperation(true)
	if isNew {
		m.drawTarget(undo, m.operations[:len(m.operations)-1])
	}
	if !m.isRootRetained(undo.fromIndex) {
		return
	}
	before := m.getState()
	m.runStep(undo, func(author undomodel.Author) *undomodel.State {
		action, value := m.selectRevert(undo.Target)
		if action == Change && undo.Target.ID != (ID{}) && before.GetAuthor().Operation == (ID{}) {
			m.Fatalf("the undo selects a key that an outside writer changed last; versions %v", m.versions)
		}
		return m.checkAction("undo", action, value, before.Revert(author, undo.target))
	})
	if m.getState() == before || m.horizonMs > 0 {
		return
	}
	if action, _ := m.selectRevert(undo.Target); action != Ignore {
		m.Fatalf("a repeated undo has action %d; versions %v", action, m.versions)
	}
	if action, value := m.selectRevert(Target{ID: undo.ID}); isNew && (action != Change || value != before.Value) {
		m.Fatalf("the undo of an undo: expected %q, actual action %d to %q; versions %v", before.Value, action, value, m.versions)
	}
}

func (m *keyModel) runDeletion() {
	deletion, _ := m.drawOperation(false)
	deletion.startIndex = m.random.IntN(deletion.startIndex + 1)
	start := m.states[deletion.startIndex]
	if start.Value == "" || !m.isRootRetained(deletion.startIndex) {
		return
	}
	m.runStep(deletion, func(author undomodel.Author) *undomodel.State {
		window, err := m.table.OpenDeletionWindow(deletion.ID, getPosition(m.roots[deletion.startIndex]), m.isRetained)
		require.NoError(m, err)
		generations, _ := m.readNodes(window)
		return m.checkAction("deletion", window.SelectDeletion(generations), "", m.getState().Delete(author, start))
	})
}

func (m *keyModel) runRandomAction(expires bool) {
	value := []string{"", "a", "b"}[m.random.IntN(3)]
	switch choice := m.random.IntN(100); {
	case choice < 12:
		state := m.getState().Write(m.getNextAuthor(ID{}), value)
		m.index += generationsPerEntry
		m.addRoot(state)
	case choice < 40:
		operation, _ := m.drawOperation(false)
		m.runWrite(operation, value)
	case choice < 50:
		m.runDeletion()
	case choice < 88:
		m.runUndo()
	case choice < 92:
		decoder := wire.NewDecoder(m.table.AppendTo(nil))
		decoded := ReadTable(&decoder)
		require.NoError(m, decoder.Err())
		require.Equal(m, m.table.records, decoded.records)
		require.Equal(m, m.table.byteCount, decoded.byteCount)
		m.table = decoded
	case expires:
		m.index += generationsPerEntry
		m.horizonMs = max(m.horizonMs, m.random.Uint64N(m.index))
		m.table.Expire(m.horizonMs, m.index)
	}
}

// TestSelectionEqualsModel runs imports, prefix deletions, undos of operations and of periods, continuations, outside writes,
// repairs and expiry on one key. Each selection reads only its window, and must equal that of a model with all history.
func TestSelectionEqualsModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range *modelSeedCount {
		m := newKeyModel(t, seed)
		m.counts = counts
		func() {
			defer func() {
				if t.Failed() {
					t.Log("seed", seed)
				}
			}()
			for range 4 + m.random.IntN(36) {
				m.runRandomAction(seed%2 == 1)
			}
		}()
	}
	t.Log(counts)
	require.GreaterOrEqual(t, len(counts), 6, "each action of both selections must occur")
}

func TestUndoSkipsAKeyThatDependsOnAnExpiredOperation(t *testing.T) {
	m := newKeyModel(t, 1)
	older, newer := &modelOperation{Header: Header{ID: ID{1}}}, &modelOperation{Header: Header{ID: ID{2}}}
	m.runWrite(older, "first")
	m.runWrite(newer, "second")
	m.runWrite(older, "third")
	m.runStep(&modelOperation{Header: Header{ID: ID{3}, IsUndo: true, Target: Target{ID: older.ID}}}, func(author undomodel.Author) *undomodel.State {
		return m.getState().Revert(author, undomodel.MatchOperation(older.ID))
	})
	action, value := m.selectRevert(Target{ID: newer.ID})
	require.Equal(t, Change, action)
	require.Equal(t, "first", value)

	m.horizonMs = m.roots[1] + 1
	m.table.Expire(m.horizonMs, m.index+1)
	action, _ = m.selectRevert(Target{ID: newer.ID})
	require.Equal(t, Skip, action)
	_, err := m.table.OpenRevertWindow(Target{ID: older.ID}, m.isRetained)
	require.ErrorIs(t, err, apierror.Resnapshot)
	require.Zero(t, m.table.records[older.ID].spans)
}
