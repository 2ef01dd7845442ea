package raftlog

import "fmt"

// Most bytes of a file are records that later ones have superseded. A running log has everything but the entries in
// memory and starts each file with that, so it needs only the live entries of a damaged file, which have checksums of their own.

// maxReleaseRoundCount allows for the frames that end a file, and for groups that change during their rewrite.
const maxReleaseRoundCount = 16

// releaseDamagedFile releases file and its predecessors, after appending their live entries again. It requires maintenanceMutex.
func (log *Log) releaseDamagedFile(file *logFile) error {
	for range maxReleaseRoundCount {
		log.mutex.Lock()
		file.isRetired = true
		isReleased := log.files[0].number > file.number
		log.mutex.Unlock()
		if isReleased {
			return nil
		}
		isSealed, err := log.advanceSealing(file)
		if isSealed {
			if err = log.rewriteEntriesThrough(file); err == nil {
				err = log.releaseFiles()
			}
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("the file is still in use after %d attempts to release it", maxReleaseRoundCount)
}

// rewriteEntriesThrough rewrites the groups that have entries in file, which is sealed, or in its predecessors.
func (log *Log) rewriteEntriesThrough(file *logFile) error {
	var groups []*Group
	var liveBytes, maxGroupBytes int64
	log.mutex.Lock()
	successor := log.files[file.number+1-log.files[0].number]
	for _, group := range log.groups {
		if group.hasEntryBefore(successor.startPosition + 1) {
			groups, liveBytes, maxGroupBytes = append(groups, group), liveBytes+group.liveBytes, max(maxGroupBytes, group.liveBytes)
		}
	}
	log.mutex.Unlock()
	if liveBytes > log.config.RetentionBytes || maxGroupBytes > maxOverdueRewriteBytes {
		return fmt.Errorf("its groups have %d bytes of entries, and one has %d; the limits for a copy are %d and %d",
			liveBytes, maxGroupBytes, log.config.RetentionBytes, maxOverdueRewriteBytes)
	}
	for _, group := range groups {
		if err := log.rewriteEntries([]*Group{group}); err != nil {
			return err
		}
		if err := log.syncPending(); err != nil {
			return err
		}
	}
	return nil
}
