module github.com/fourwinds-freight/rootdiff/experiments/boundary

go 1.26.0
