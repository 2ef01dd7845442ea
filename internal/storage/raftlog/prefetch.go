package raftlog

import "sync"

// prefetchFileCount is how many files are read ahead of the one being replayed.
const prefetchFileCount = 4

// filePrefetcher reads log files into the page cache during recovery. After a reboot, one reader gets
// a fraction of the disk's bandwidth.
type filePrefetcher struct {
	log *Log
	// startedNumber is the highest file whose read has started, and lastNumber the highest that exists.
	startedNumber, lastNumber uint64
	readers                   sync.WaitGroup
}

// prefetchAfter starts reading the files that follow number.
func (p *filePrefetcher) prefetchAfter(number uint64) {
	for next := max(p.startedNumber, number) + 1; next <= min(number+prefetchFileCount, p.lastNumber); next++ {
		p.startedNumber = next
		p.readers.Go(func() { p.readFile(next) })
	}
}

// readFile leaves errors to the replay, which reads the same bytes. It skips a file that has an index.
func (p *filePrefetcher) readFile(number uint64) {
	if _, err := p.log.config.FS.Stat(p.log.getPath(number, indexSuffix)); err == nil {
		return
	}
	handle, err := p.log.config.FS.Open(p.log.getPath(number, logSuffix))
	if err != nil {
		return
	}
	defer handle.Close()
	for buffer := make([]byte, windowBytes); err == nil; {
		_, err = handle.Read(buffer)
	}
}
