package multiraft

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"sync"
	"time"
)

// machineImage is the whole state of a testMachine: a hash chain over its entries.
type machineImage struct {
	Index  uint64
	Digest [32]byte
}

// machineObserver checks what machines do. Its methods run under the machine's lock.
type machineObserver interface {
	observeEntry(machine *testMachine, entry Entry)
	reportViolation(format string, arguments ...any)
}

// testFactory keeps one node's durable machine images in memory.
type testFactory struct {
	observer machineObserver
	// flushInterval is the number of entries after which a machine flushes unasked.
	flushInterval uint64
	// stalledFlushCount, unless nil, counts the requested flushes, which then never end.
	stalledFlushCount *int
	// snapshotPaddingBytes follow the image in a snapshot.
	snapshotPaddingBytes int
	// afterRestore, if set, runs once a restored image is durable.
	afterRestore func()
	// isDeferring lets followers hold back two entries in three.
	isDeferring bool
	// backgroundRateLimit, unless 0, is that of every machine.
	backgroundRateLimit  float64
	isRateLimitMandatory bool

	mutex    sync.Mutex
	images   map[GroupID]machineImage
	machines map[GroupID]*testMachine
	// corrupt holds the groups whose files fail their checksums.
	corrupt map[GroupID]bool
}

func newTestFactory(observer machineObserver) *testFactory {
	return &testFactory{
		observer: observer, flushInterval: 16, snapshotPaddingBytes: 100,
		images: map[GroupID]machineImage{}, machines: map[GroupID]*testMachine{}, corrupt: map[GroupID]bool{},
	}
}

// cloneDisk returns a factory with the same durable state and no open machine.
func (f *testFactory) cloneDisk() *testFactory {
	clone := newTestFactory(f.observer)
	clone.flushInterval, clone.snapshotPaddingBytes = f.flushInterval, f.snapshotPaddingBytes
	clone.images, clone.corrupt = maps.Clone(f.images), maps.Clone(f.corrupt)
	return clone
}

func (f *testFactory) getMachine(id GroupID) *testMachine {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.machines[id]
}

func (f *testFactory) checkClosed(id GroupID, call string) {
	if f.getMachine(id) != nil {
		f.observer.reportViolation("group %d: %s while the machine is open", id, call)
	}
}

func (f *testFactory) Open(group *Group) (StateMachine, error) {
	id := group.GetID()
	f.checkClosed(id, "Open")
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.corrupt[id] {
		return nil, fmt.Errorf("bad checksum: %w", ErrDamaged)
	}
	machine := &testMachine{factory: f, group: group, state: f.images[id], durable: f.images[id], digests: map[uint64][32]byte{}}
	f.machines[id] = machine
	return machine, nil
}

func (f *testFactory) Restore(_ context.Context, id GroupID, snapshot io.Reader) error {
	f.checkClosed(id, "Restore")
	var image machineImage
	if err := binary.Read(snapshot, binary.LittleEndian, &image); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, snapshot, int64(f.snapshotPaddingBytes)); err != nil {
		return err
	}
	f.mutex.Lock()
	f.images[id] = image
	delete(f.corrupt, id)
	f.mutex.Unlock()
	if f.afterRestore != nil {
		f.afterRestore()
	}
	return nil
}

func (f *testFactory) Retire(id GroupID) error { return f.Destroy(id) }

func (f *testFactory) Destroy(id GroupID) error {
	f.checkClosed(id, "Destroy")
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.images, id)
	delete(f.corrupt, id)
	return nil
}

func (f *testFactory) saveImage(id GroupID, image machineImage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.images[id] = image
}

// testWrite is a client's write. done reports whether it was acknowledged.
type testWrite struct {
	data []byte
	done func(isAcknowledged bool)
}

// testMachine proposes all queued writes as one entry.
type testMachine struct {
	factory *testFactory
	group   *Group

	mutex          sync.Mutex
	state, durable machineImage
	digests        map[uint64][32]byte
	isLeader       bool
	isClosed       bool
	queued         []testWrite
	proposed       [][]testWrite
	// wakeAfter is returned by the next TakeProposal.
	wakeAfter time.Duration
	takeCount int
	// hasFullWrites makes each write fill a proposal.
	hasFullWrites bool
}

const retainedDigestCount = 256

// submit reports false if the machine is not the leader.
func (m *testMachine) submit(write testWrite) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLeader {
		m.queued = append(m.queued, write)
		m.group.Wake()
	}
	return m.isLeader
}

func (m *testMachine) getState() machineImage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *testMachine) lock(call string) (unlock func()) {
	m.mutex.Lock()
	if m.isClosed {
		m.factory.observer.reportViolation("group %d: %s after Close", m.group.id, call)
	}
	return m.mutex.Unlock
}

func (m *testMachine) TakeProposal(time.Time) (Proposal, time.Duration) {
	defer m.lock("TakeProposal")()
	wakeAfter := m.wakeAfter
	m.wakeAfter = 0
	m.takeCount++
	if len(m.queued) == 0 {
		return Proposal{}, wakeAfter
	}
	writes := m.queued
	m.queued = nil
	if m.hasFullWrites && len(writes) > 1 {
		writes, m.queued, wakeAfter = writes[:1], writes[1:], WakeAtOnce
	}
	var data []byte
	for _, write := range writes {
		data = append(data, write.data...)
	}
	m.proposed = append(m.proposed, writes)
	return Proposal{Data: data, Context: &writes[0]}, wakeAfter
}

func (m *testMachine) CanDeferApply(data []byte) bool {
	return m.factory.isDeferring && crc32.ChecksumIEEE(data)%3 != 0
}

func (m *testMachine) Apply(entries []Entry) error {
	defer m.lock("Apply")()
	for _, entry := range entries {
		if entry.Index != m.state.Index+1 {
			m.factory.observer.reportViolation("group %d: expected entry %d, actual %d", m.group.id, m.state.Index+1, entry.Index)
		}
		hashed := fmt.Appendf(m.state.Digest[:32:32], "%d %d %x", entry.Term, len(entry.Data), entry.Data[:min(len(entry.Data), 16)])
		m.state = machineImage{entry.Index, sha256.Sum256(hashed)}
		m.digests[entry.Index] = m.state.Digest
		delete(m.digests, entry.Index-retainedDigestCount)
		m.factory.observer.observeEntry(m, entry)
		if entry.Context == nil {
			continue
		}
		if len(m.proposed) == 0 || entry.Context != &m.proposed[0][0] {
			m.factory.observer.reportViolation("group %d: entry %d has another proposal's context", m.group.id, entry.Index)
			continue
		}
		finishWrites(m.proposed[0], true)
		m.proposed = m.proposed[1:]
	}
	if m.state.Index >= m.durable.Index+m.factory.flushInterval {
		m.flush()
	}
	return nil
}

func finishWrites(writes []testWrite, isAcknowledged bool) {
	for _, write := range writes {
		write.done(isAcknowledged)
	}
}

func (m *testMachine) flush() {
	m.durable = m.state
	m.factory.saveImage(m.group.id, m.state)
}

func (m *testMachine) SetLeader(isLeader bool) {
	defer m.lock("SetLeader")()
	if m.isLeader == isLeader {
		m.factory.observer.reportViolation("group %d: SetLeader(%t) twice", m.group.id, isLeader)
	}
	for _, writes := range append(m.proposed, m.queued) {
		finishWrites(writes, false)
	}
	m.isLeader, m.proposed, m.queued = isLeader, nil, nil
}

func (m *testMachine) GetDurableIndex() uint64 {
	defer m.lock("GetDurableIndex")()
	return m.durable.Index
}

func (m *testMachine) RequestFlush() {
	defer m.lock("RequestFlush")()
	if m.factory.stalledFlushCount != nil {
		*m.factory.stalledFlushCount++
		return
	}
	m.flush()
}

func (m *testMachine) WriteSnapshot(w io.Writer) (uint64, error) {
	unlock := m.lock("WriteSnapshot")
	image := m.durable
	unlock()
	if err := binary.Write(w, binary.LittleEndian, image); err != nil {
		return 0, err
	}
	_, err := w.Write(make([]byte, m.factory.snapshotPaddingBytes))
	return image.Index, err
}

func (m *testMachine) GetLatestDigest() (uint64, [32]byte) {
	defer m.lock("GetLatestDigest")()
	return m.state.Index, m.state.Digest
}

func (m *testMachine) GetDigest(index uint64) ([32]byte, bool) {
	defer m.lock("GetDigest")()
	digest, isKnown := m.digests[index]
	return digest, isKnown
}

func (m *testMachine) Close() error {
	defer m.lock("Close")()
	if m.isLeader {
		m.factory.observer.reportViolation("group %d: Close before SetLeader(false)", m.group.id)
	}
	m.isClosed = true
	m.factory.mutex.Lock()
	defer m.factory.mutex.Unlock()
	delete(m.factory.machines, m.group.id)
	return nil
}
