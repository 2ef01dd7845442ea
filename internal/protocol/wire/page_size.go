package wire

// The sizes of a diff's pages depend only on the position in the diff, so the requests of all clients are
// identical and share a node's cache. They start small because Follow reserves a whole page for each of
// many shards at once.
const (
	// SparsePageBytes is an exception. It precedes FirstPageBytes for a gateway's follower whose pages are mostly empty.
	SparsePageBytes = 2 << 10
	FirstPageBytes  = 64 << 10
	secondPageBytes = 128 << 10
	FullPageBytes   = 512 << 10
	// After the first full page, the rest of a diff is divided into key ranges of about RangeBytes. That is an
	// estimate, so their pages may have up to MaxPageBytes, which is also a node's limit.
	RangeBytes   = 1 << 20
	MaxPageBytes = 2 << 20
)

const (
	// MaxCursorFilterBytes is the size of a filter, with one more byte per prefix, above which a cursor has its digest.
	MaxCursorFilterBytes = 256
	// MaxCursorPrefixBytes is the size of the longest prefixes in a cursor of an earlier release.
	MaxCursorPrefixBytes = 16 << 10
)

// GetNextPageBytes returns the size of the page that follows one of pageBytes.
func GetNextPageBytes(pageBytes int) int {
	switch pageBytes {
	case SparsePageBytes:
		return FirstPageBytes
	case FirstPageBytes:
		return secondPageBytes
	case secondPageBytes:
		return FullPageBytes
	}
	return pageBytes
}
