module github.com/fourwinds-freight/rootdiff/experiments/checkpoint-layout

go 1.26.0

require github.com/fourwinds-freight/rootdiff v0.0.0

require golang.org/x/sys v0.48.0 // indirect

replace github.com/fourwinds-freight/rootdiff => ../..
