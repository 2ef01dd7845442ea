package history

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// The scrub reads and verifies every file of every store, so that damage is repaired while another replica still
// has an intact copy. One goroutine per node makes passes over the files, at a rate that completes each in half of
// Config.ScrubPeriod. A byte is therefore read at least once per period, wherever it lies in two consecutive passes.
const (
	// minScrubBytesPerSecond is too little to notice, and finds damage sooner on a node with little data.
	minScrubBytesPerSecond = 2 << 20
	// maxScrubPassDelay is the longest time from the start of a pass that ends early to the start of the next.
	maxScrubPassDelay = time.Minute
	// scrubFileCostBytes is charged for opening a file, which takes the disk as long as reading that much.
	scrubFileCostBytes = 128 << 10
	// maxScrubSpeedup bounds the rate for data that arrives at the end of a pass, as a multiple of that data per period.
	maxScrubSpeedup = 100
)

// RecordDamage remembers err if it wraps ErrCorrupt. The store goes on working with whatever it can read.
func (s *Store) RecordDamage(err error) {
	if errors.Is(err, ErrCorrupt) && s.damage.CompareAndSwap(nil, &err) {
		s.environment.damageCount.Add(1)
		s.environment.config.Logger.Error("found a damaged file", "directory", s.directory, "error", err)
	}
}

// GetDamage returns the first damage that the scrub, a compaction or a caller of RecordDamage has found, or nil.
func (s *Store) GetDamage() error {
	if err := s.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// ScrubTask verifies a file that the owner of a store keeps in its directory.
type ScrubTask struct {
	Bytes int64
	// Run reads the file through filesystem, and writes its verified bytes to pacer. It reports damage by itself,
	// and returns an error only if it could not tell whether the file is intact.
	Run func(filesystem vfs.FS, pacer io.Writer) error
}

// SetScrubTasks adds the owner's files to the scrub. listTasks runs on the goroutine of the scrub.
func (s *Store) SetScrubTasks(listTasks func() []ScrubTask) { s.listOwnerScrubTasks.Store(&listTasks) }

func (s *Store) listScrubTasks() (tasks []ScrubTask) {
	if listTasks := s.listOwnerScrubTasks.Load(); listTasks != nil {
		tasks = (*listTasks)()
	}
	frozen := s.Freeze()
	defer frozen.Close()
	for _, file := range frozen.ListFiles() {
		tasks = append(tasks, ScrubTask{file.Bytes, func(filesystem vfs.FS, pacer io.Writer) error { return s.scrubFile(file, filesystem, pacer) }})
	}
	return tasks
}

// scrubPacer is the destination of the verified bytes. It delays the scrub to its rate.
type scrubPacer struct {
	environment    *Environment
	bytesPerSecond float64
	// dueAt is the time by which the bytes so far should have been read.
	dueAt time.Time
}

func (p *scrubPacer) Write(data []byte) (int, error) {
	p.environment.scrubbedBytes.Add(uint64(len(data)))
	return len(data), p.waitForBytes(len(data))
}

func (p *scrubPacer) waitForBytes(byteCount int) error {
	p.dueAt = p.dueAt.Add(time.Duration(float64(byteCount) / p.bytesPerSecond * float64(time.Second)))
	return p.environment.sleepUntil(p.dueAt)
}

func (e *Environment) sleepUntil(deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-e.stop:
		return ErrClosed
	}
}

func (e *Environment) runScrub() {
	// The delay before the first pass leaves the disk to the restart, and lets the stores open.
	passDelay := min(e.config.ScrubPeriod/2, maxScrubPassDelay)
	for startedAt := time.Now(); e.sleepUntil(startedAt.Add(passDelay)) == nil; {
		startedAt = time.Now()
		if e.scrubStores() == nil {
			e.scrubbedAsOf.Store(&startedAt)
		}
	}
}

// scrubStores makes one pass. The order of the stores is random, so frequent restarts neglect none.
func (e *Environment) scrubStores() error {
	e.mutex.Lock()
	stores := slices.Collect(maps.Keys(e.stores))
	e.mutex.Unlock()
	pacer := &scrubPacer{environment: e, dueAt: time.Now()}
	deadline := pacer.dueAt.Add(e.config.ScrubPeriod / 2)
	var passErr error
	for index, store := range stores {
		// Stores grow and replace their files during a pass, so both the files and the rate are determined at each turn.
		tasks := store.listScrubTasks()
		remainingTime := max(deadline.Sub(pacer.dueAt), e.config.ScrubPeriod/maxScrubSpeedup)
		pacer.bytesPerSecond = max(float64(estimateScrubCost(tasks, stores[index+1:]))/remainingTime.Seconds(), minScrubBytesPerSecond)
		for _, task := range tasks {
			if err := pacer.waitForBytes(scrubFileCostBytes); err != nil {
				return err
			}
			if err := task.Run(directio.FS{FS: e.config.FS}, pacer); err != nil && !errors.Is(err, ErrClosed) {
				e.config.Logger.Warn("scrubbing a file failed", "directory", store.directory, "error", err)
				passErr = err
			}
		}
	}
	return passErr
}

// estimateScrubCost returns the bytes that are charged for tasks and for the history of laterStores.
func estimateScrubCost(tasks []ScrubTask, laterStores []*Store) (costBytes int64) {
	for _, task := range tasks {
		costBytes += task.Bytes + scrubFileCostBytes
	}
	for _, store := range laterStores {
		stats := store.Stats()
		costBytes += stats.DiskBytes + int64(stats.SegmentCount+stats.RunCount)*scrubFileCostBytes
	}
	return costBytes
}

// scrubFile returns an error if it could not tell whether file is intact. It pins no file, so it delays no deletion.
func (s *Store) scrubFile(file FileInfo, filesystem vfs.FS, pacer io.Writer) error {
	err := segment.CopyVerified(pacer, filesystem, filesystem.PathJoin(s.directory, file.Name), file.Bytes)
	if err == nil || errors.Is(err, ErrClosed) {
		return nil
	}
	frozen := s.Freeze()
	defer frozen.Close()
	if !slices.Contains(frozen.ListFiles(), file) {
		return nil
	}
	err = frozen.checkError(err)
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}
