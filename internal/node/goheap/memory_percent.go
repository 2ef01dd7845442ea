package goheap

// DefaultMemoryPercent is the default memory limit of all nodes on a machine together, as a percentage of
// its memory. The rest is left to the page cache.
const DefaultMemoryPercent = 50
