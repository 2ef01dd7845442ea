#!/usr/bin/env bash
# Builds an earlier commit's nodes and client with this checkout's workloads, so that both versions run
# the same benchmark. With SOURCE_DIRECTORY, the combined source is kept there.
# Usage: scripts/build-release-bench.sh COMMIT OUTPUT_FILE [SOURCE_DIRECTORY]
set -euo pipefail
commit=$1
output_file=$(realpath -m "$2")
cd "$(dirname "$0")/.."
source_directory=$(realpath -m "${3:-$(mktemp -d)}")
[[ $# -eq 3 ]] || trap 'rm -rf "$source_directory"' EXIT
mkdir -p "$source_directory"
git archive "$commit" | tar -x -C "$source_directory"

rm -rf "$source_directory"/internal/{bench,localcluster,testing/bench,tools/localcluster} "$source_directory"/cmd/rootdiff/bench*.go
mkdir -p "$source_directory"/internal/{testing,tools}
cp -r internal/testing/bench "$source_directory/internal/testing/"
cp -r internal/tools/localcluster "$source_directory/internal/tools/"
cp cmd/rootdiff/bench*.go "$source_directory/cmd/rootdiff/"

# The packages of internal/ were not grouped in the first release, and its client had fewer options.
if [[ -d $source_directory/internal/wire ]]; then
  rm "$source_directory/internal/testing/bench/"{rootdiffdriver/client_options.go,interfaces/reconciliation.go}
  cp internal/security/certificate/create.go "$source_directory/internal/certificate/" # For the local clusters.
  cd "$source_directory"
  mv internal/testing/bench internal/tools/localcluster internal/
  grep -rlE 'rootdiff/internal/[a-z]+/' internal/{bench,localcluster,certificate} cmd/rootdiff/bench*.go |
    xargs sed -i -E 's#rootdiff/internal/(base|node|protocol|security|testing|tools)/#rootdiff/internal/#'
fi
go build -C "$source_directory" -o "$output_file" ./cmd/rootdiff
