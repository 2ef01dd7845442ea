#!/usr/bin/env bash
# Builds the nodes and the client of an earlier release, from 8e7ec58 on, with this checkout's workloads, so that
# both versions run the same benchmark. RELEASE is a commit, or a directory with its source.
# Usage: scripts/build-release-bench.sh RELEASE OUTPUT_FILE
set -euo pipefail
output_file=$(realpath -m "$2")
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
if [[ -d $1 ]]; then
  cp -r "$1/." "$source_directory"
else
  git -C "$(dirname "$0")/.." archive "$1" | tar -x -C "$source_directory"
fi
cd "$(dirname "$0")/.."
rm -r "$source_directory"/internal/testing/bench "$source_directory"/cmd/rootdiff/bench*.go
cp -r --parents internal/testing/bench internal/base/prefetch internal/tools/localcluster/tls.go cmd/rootdiff/bench*.go "$source_directory"
if ! grep -q '^\sZone ' "$source_directory"/client/client.go; then
  store_file=internal/testing/bench/rootdiffdriver/store.go
  grep -v 'config.Zone = ' $store_file >"$source_directory/$store_file"
fi
go build -C "$source_directory" -o "$output_file" ./cmd/rootdiff
