package idempotency

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

const (
	// meanBlockRecordCount records share a block on average. The key's prefix selects the block.
	meanBlockRecordCount = 64
	// The filter is a split block Bloom filter. 12 bits per key pass 0.5% of the absent keys.
	filterBitsPerKey = 12
	filterBlockBytes = 32
	checksumBytes    = 4
	offsetBytes      = 4
	// entryHeaderBytes is the key and the length of the record.
	entryHeaderBytes = len(Fingerprint{}) + 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// run describes one file: blocks of entries, and then an index of the blocks' offsets and the filter.
type run struct {
	number, recordCount uint64
	oldestMs, newestMs  uint64
	// blockBytes is the size of all blocks.
	blockBytes uint64
	// index is nil unless it is loaded and charged to the Environment.
	index []byte
}

func (r *run) getBlockCount() uint64 { return r.recordCount/meanBlockRecordCount + 1 }

func (r *run) getFilterOffset() uint64 { return (r.getBlockCount() + 1) * offsetBytes }

func (r *run) getFilterBlockCount() uint64 {
	return r.recordCount*filterBitsPerKey/(8*filterBlockBytes) + 1
}

func (r *run) getIndexBytes() uint64 {
	return r.getFilterOffset() + r.getFilterBlockCount()*filterBlockBytes + checksumBytes
}

func (r *run) getFileBytes() uint64 { return r.blockBytes + r.getIndexBytes() }

// scalePrefix maps the key's prefix to [0, count) and keeps the order.
func scalePrefix(key *Fingerprint, count uint64) uint64 {
	scaled, _ := bits.Mul64(key.getPrefix(), count)
	return scaled
}

func (r *run) getFilterBlock(index []byte, key *Fingerprint) *[filterBlockBytes]byte {
	return (*[filterBlockBytes]byte)(index[r.getFilterOffset()+scalePrefix(key, r.getFilterBlockCount())*filterBlockBytes:])
}

// getFilterBit returns the one bit of key in a 32-bit word of its filter block.
func getFilterBit(key *Fingerprint, word int) (byteIndex int, mask byte) {
	bit := key[8+word] % 32
	return 4*word + int(bit/8), 1 << (bit % 8)
}

func (r *run) addToFilter(index []byte, key *Fingerprint) {
	block := r.getFilterBlock(index, key)
	for word := range filterBlockBytes / 4 {
		byteIndex, mask := getFilterBit(key, word)
		block[byteIndex] |= mask
	}
}

// mayContain is true for every key while the index is not loaded.
func (r *run) mayContain(key *Fingerprint) bool {
	if r.index == nil {
		return true
	}
	block := r.getFilterBlock(r.index, key)
	for word := range filterBlockBytes / 4 {
		if byteIndex, mask := getFilterBit(key, word); block[byteIndex]&mask == 0 {
			return false
		}
	}
	return true
}

// computeChecksum covers a section's offset too, so a wrong offset is detected.
func computeChecksum(offset uint64, section []byte) uint32 {
	return crc32.Update(uint32(offset)+1, checksumTable, section)
}

// classifyReadError marks a missing, short or unreadable file as damaged.
func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) || diskerror.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
	}
	return err
}

// verifySection returns section, which was read at offset, without its checksum.
func (r *run) verifySection(offset uint64, section []byte) ([]byte, error) {
	size := len(section) - checksumBytes
	if size < 0 || computeChecksum(offset, section[:size]) != binary.LittleEndian.Uint32(section[size:]) {
		return nil, fmt.Errorf("%w: idempotency run %d: checksum mismatch in %d bytes at offset %d", segment.ErrCorrupt, r.number, len(section), offset)
	}
	return section[:size], nil
}

func (r *run) readIndex(file io.ReaderAt) ([]byte, error) {
	index := make([]byte, r.getIndexBytes())
	if _, err := file.ReadAt(index, int64(r.blockBytes)); err != nil {
		return nil, classifyReadError(err)
	}
	_, err := r.verifySection(r.blockBytes, index)
	return index, err
}

// parseExtent reads two adjacent offsets of an index.
func (r *run) parseExtent(offsets []byte) (offset uint64, size int, err error) {
	start, end := uint64(binary.LittleEndian.Uint32(offsets)), uint64(binary.LittleEndian.Uint32(offsets[offsetBytes:]))
	if start > end || end > r.blockBytes {
		return 0, 0, fmt.Errorf("%w: idempotency run %d: block [%d, %d) is outside %d bytes", segment.ErrCorrupt, r.number, start, end, r.blockBytes)
	}
	return start, int(end - start), nil
}

// readBlock returns the entries of a block, in buffer.
func (r *run) readBlock(file io.ReaderAt, blockIndex uint64, buffer []byte) ([]byte, error) {
	indexOffset := blockIndex * offsetBytes
	offsets := slices.Grow(buffer[:0], 2*offsetBytes)[:2*offsetBytes]
	if r.index != nil {
		offsets = r.index[indexOffset:]
	} else if _, err := file.ReadAt(offsets, int64(r.blockBytes+indexOffset)); err != nil {
		return nil, classifyReadError(err)
	}
	offset, size, err := r.parseExtent(offsets)
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := file.ReadAt(buffer, int64(offset)); err != nil {
		return nil, classifyReadError(err)
	}
	return r.verifySection(offset, buffer)
}

func appendEntry(buffer []byte, key *Fingerprint, record *Record) []byte {
	start := len(buffer)
	buffer = appendRecord(append(append(buffer, key[:]...), 0), record)
	buffer[start+entryHeaderBytes-1] = byte(len(buffer) - start - entryHeaderBytes)
	return buffer
}

// getEntryKey and getEntryBytes describe the first of entries, which passed their checksum.
func getEntryKey(entries []byte) *Fingerprint { return (*Fingerprint)(entries) }
func getEntryBytes(entries []byte) int        { return entryHeaderBytes + int(entries[entryHeaderBytes-1]) }

// findEntry returns the record of key that was inserted at or after minimumClockMs.
func findEntry(entries []byte, key *Fingerprint, minimumClockMs uint64) (Record, bool) {
	for ; len(entries) > 0; entries = entries[getEntryBytes(entries):] {
		if *getEntryKey(entries) == *key {
			decoder := wire.NewDecoder(entries[entryHeaderBytes:])
			if record := readRecord(&decoder); record.ClockMs >= minimumClockMs {
				return record, true
			}
		}
	}
	return Record{}, false
}
