#!/bin/sh
# usage, from the repository's root: build.sh OUTPUT
# Builds a rootdiff whose restarted nodes trace their first ten seconds to $TRACE_DIRECTORY. summarize.py reads the traces.
set -e
directory=$(mktemp -d)
sed 's/^\tif err := n.openShards(slots)/\tif hadIdentity {\n\t\tgo n.traceRestart()\n\t}\n&/' internal/node/server/node.go >"$directory/node.go"
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$PWD/internal/node/server/node.go" "$directory/node.go" \
	"$PWD/internal/node/server/trace.go" "$PWD/experiments/restart-trace/trace.go.txt" >"$directory/overlay.json"
go build -overlay "$directory/overlay.json" -o "$1" ./cmd/rootdiff
rm -r "$directory"
