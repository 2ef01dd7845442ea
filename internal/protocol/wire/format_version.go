package wire

// A cluster's format version says what all of its nodes can read: files, log entries and peer messages.
// It rises once every node supports the next version, and never falls. Until then, a node writes and
// sends nothing that a node of the earlier version would reject or interpret differently.
const (
	// FormatVersion1 is the format of the first release.
	FormatVersion1 = 1
	// FormatVersion2 adds history in key order, and the log entries and peer messages that version 1 lacks.
	FormatVersion2 = 2
	// FormatVersion3 enables the log entries, metadata and peer messages that a version 2 program would misapply.
	FormatVersion3 = 3
	// FormatVersion4 adds operations, hold slots and exclusive leases.
	FormatVersion4 = 4
	// LatestFormatVersion is the highest version that this build supports. A new cluster starts with it.
	LatestFormatVersion = FormatVersion4
)
