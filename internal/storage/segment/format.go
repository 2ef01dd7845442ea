// Package segment implements immutable, checksummed, block-compressed files that hold a sparse
// range of a 64-bit address space, or several streams.
//
// The address space is divided into blocks of BlockBytes. A file stores only the blocks that were
// written, and bytes of a stored block that were not written read as zero. Copying the live records
// of several files into a new one therefore reclaims the rest and changes no address.
//
// docs/storage-format.md specifies the layout.
package segment

import (
	"errors"
	"hash/crc32"
	"math"
)

// BlockBytes is the uncompressed size of a block, the unit of compression and checksums.
const BlockBytes = 4096

const (
	// A file has the version of its form: one address space, or streams.
	addressFormatVersion, streamFormatVersion = 1, 2

	magic = 0x47534452 // "RDSG"

	// The trailer is six uint32 fields: table length, table checksum, metadata length, version,
	// magic, and the checksum of the metadata and the preceding five fields.
	trailerBytes = 24

	// maxFileBytes applies to version 1.
	maxFileBytes = math.MaxUint32
)

var (
	// ErrCorrupt is wrapped by every checksum or decoding failure, and reported for a missing or unreadable file.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnsupportedVersion reports intact data in a format that this build does not know.
	ErrUnsupportedVersion = errors.New("unsupported format version")
	// ErrClosed reports a read after Close.
	ErrClosed = errors.New("store is closed")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)
