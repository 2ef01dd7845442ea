package raftlog

import (
	"errors"
	"fmt"
	"slices"
)

// VerifyFile checks the durable frames of the first file with a number of at least minNumber, and returns that
// number, or 0 if there is no such file. Damage fails the log, so that it is found while the other replicas are intact.
func (log *Log) VerifyFile(minNumber uint64) (number uint64, err error) {
	log.readMutex.RLock()
	defer log.readMutex.RUnlock()
	log.mutex.Lock()
	index := slices.IndexFunc(log.files, func(file *logFile) bool { return file.number >= minNumber })
	if index < 0 {
		log.mutex.Unlock()
		return 0, nil
	}
	file, endPosition := log.files[index], log.durablePosition
	if index+1 < len(log.files) {
		endPosition = min(endPosition, log.files[index+1].startPosition)
	}
	log.mutex.Unlock()

	err = verifyFrames(file, file.getOffset(endPosition))
	if errors.Is(err, ErrDamaged) {
		err = log.recordFailure(fmt.Errorf("file %d: %w", file.number, errors.Join(err, log.removeIndex(file.number))))
	}
	return file.number, err
}

func verifyFrames(file *logFile, endOffset int64) error {
	var window fileWindow
	if err := window.selectFile(file.handle); err != nil {
		return err
	}
	header, err := window.readHeader()
	if err == nil {
		err = (&logFile{number: file.number}).decodeHeader(header)
	}
	for offset := int64(fileHeaderBytes); err == nil && offset < endOffset; {
		var payload []byte
		_, payload, err = window.readDurableFrame(offset, file.salt)
		offset += frameHeaderBytes + int64(len(payload))
	}
	return err
}
