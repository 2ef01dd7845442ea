package history

// budget is a node-wide memory target. While usage exceeds it, the stores above their share release
// memory, so one busy store can use what idle stores do not.
type budget struct{ usedBytes, limitBytes, shareBytes int64 }

func (b budget) isExceeded() bool { return b.usedBytes > b.limitBytes }

func (e *Environment) getTreeBudget() budget {
	return budget{e.treeBytes.Load(), e.config.TreeBytes, e.config.TreeBytes / max(e.storeCount.Load(), 1)}
}

func (e *Environment) getUnflushedBudget() budget {
	return budget{e.unflushedBytes.Load(), e.config.UnflushedBytes, e.config.UnflushedBytes / max(e.storeCount.Load(), 1)}
}
