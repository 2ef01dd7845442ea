package wire

// A format version names the encodings of files, log entries and messages. A program reads the stored data of
// every version, and writes and sends only LatestFormatVersion.
const (
	// FormatVersion1 is the oldest format of stored data.
	FormatVersion1 = 1
	// FormatVersion2 adds history in key order, holds, consumer groups and runs of idempotency keys.
	FormatVersion2 = 2
	// FormatVersion3 adds recovery numbers, write-back depths and discarded outcomes.
	FormatVersion3 = 3
	// FormatVersion4 adds operations, hold slots and exclusive leases.
	FormatVersion4 = 4
	// FormatVersion5 adds sites, and log entries with SIMD blocks.
	FormatVersion5 = 5
	// LatestFormatVersion is the version of this program, and of every node and Go client that it accepts.
	LatestFormatVersion = FormatVersion5
)
