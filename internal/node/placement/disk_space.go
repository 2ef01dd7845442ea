package placement

import "github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"

const (
	// MaxReserveBytes leaves room to flush what is in memory and to compact.
	MaxReserveBytes = 4 << 30
	// A node with less than 1/lowDiskDivisor of its disk free receives no replicas.
	lowDiskDivisor = 20
)

// GetReserveBytes returns the free space below which a disk is full.
func GetReserveBytes(totalBytes uint64) uint64 { return min(totalBytes/20, MaxReserveBytes) }

// LacksCopySpace reports whether less than twice the reserve is free, where a node stops copying history.
func LacksCopySpace(freeBytes, totalBytes uint64) bool {
	return freeBytes < 2*GetReserveBytes(totalBytes)
}

func lacksCopySpace(report *peerpb.NodeReport) bool {
	return LacksCopySpace(report.GetFreeDiskBytes(), report.GetTotalDiskBytes())
}

// isDiskLow reports whether the node must receive no replicas.
func isDiskLow(report *peerpb.NodeReport) bool {
	return lacksCopySpace(report) || report.GetFreeDiskBytes() < report.GetTotalDiskBytes()/lowDiskDivisor
}
