module github.com/fourwinds-freight/rootdiff/experiments/fsync-latency

go 1.26.0
