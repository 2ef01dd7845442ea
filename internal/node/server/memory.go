package server

import (
	"cmp"
	"math"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

const (
	defaultCacheBytes = 1 << 30
	// workingMemoryBytes is what a busy node needs beyond its cache, with trees of up to about 1 GiB.
	workingMemoryBytes = 2560 << 20
)

// AdoptRuntimeLimit lowers MemoryLimitBytes, or sets it if it is 0, to the limit that the Go runtime took from
// GOMEMLIMIT. math.MaxInt64 means none.
func (c *Config) AdoptRuntimeLimit(runtimeLimitBytes int64) {
	if runtimeLimitBytes == math.MaxInt64 {
		return
	}
	if c.MemoryLimitBytes != 0 && c.MemoryLimitBytes != runtimeLimitBytes {
		c.Logger.Warn("GOMEMLIMIT and --memory-limit differ; the lower one applies", "GOMEMLIMIT", runtimeLimitBytes, "memory_limit", c.MemoryLimitBytes)
	}
	c.MemoryLimitBytes = min(cmp.Or(c.MemoryLimitBytes, runtimeLimitBytes), runtimeLimitBytes)
}

// ChooseMemorySizes sets CacheBytes and MemoryLimitBytes where they are 0, and validates both.
// The limit is percent of availableBytes. It is at least the cache plus the working memory, unless
// that exceeds three quarters of availableBytes.
func (c *Config) ChooseMemorySizes(availableBytes int64, percent int) error {
	if percent < 0 || percent > 100 {
		return newConfigError("--memory-percent is %d, expected 0 to 100", percent)
	}
	if c.MemoryLimitBytes == 0 {
		minimumBytes := min(cmp.Or(c.CacheBytes, defaultCacheBytes)+workingMemoryBytes, availableBytes/4*3)
		c.MemoryLimitBytes = max(availableBytes/100*int64(percent), minimumBytes)
	}
	c.CacheBytes = cmp.Or(c.CacheBytes, min(defaultCacheBytes, c.MemoryLimitBytes/3))
	if c.CacheBytes <= 0 || c.MemoryLimitBytes <= c.CacheBytes {
		return newConfigError("--cache-size is %s, expected above 0 and below --memory-limit (%s)",
			humanize.IBytes(uint64(c.CacheBytes)), humanize.IBytes(uint64(c.MemoryLimitBytes)))
	}
	return nil
}

// EstimateRecoveryHeap returns the size of the log, whose replay takes about as much heap.
func (c *Config) EstimateRecoveryHeap() uint64 {
	return raftlog.EstimateRecoveryBytes(filepath.Join(c.DataDirectory, logDirectory))
}

// getHistoryConfig returns the memory budgets of the history stores: the cache less the quarter for
// diff pages, and the part of the rest that leaves the garbage collector its headroom. Memory beyond
// the working memory goes to the trees only, so a node's size follows its keys and not its machine. They
// need little headroom, because their leaves hold no pointers and are updated in place.
func (c *Config) getHistoryConfig() history.Config {
	remainingBytes := c.MemoryLimitBytes - c.CacheBytes
	return history.Config{
		MemoryBytes:    c.CacheBytes*3/4 + min(remainingBytes, workingMemoryBytes)*2/5,
		ExtraTreeBytes: max(remainingBytes-workingMemoryBytes, 0) / 5 * 4,
	}
}

// getIdempotencyIndexBytes returns the budget of the filters of idempotency keys. At the default
// limit of 3.5 GiB it covers 230 million keys, which 300,000 replicated writes a second leave on a node.
func (c *Config) getIdempotencyIndexBytes() int64 { return c.MemoryLimitBytes / 10 }
