#!/usr/bin/env bash
# Builds static binaries and their checksums.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY [OS/ARCHITECTURE...]]
set -euo pipefail
cd "$(dirname "$0")/.."
output_directory=${1:-dist}
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64 darwin/arm64)
version=$(git describe --tags --match 'v*' --always --dirty)
mkdir -p "$output_directory"
for platform in "${platforms[@]}"; do
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -ldflags "-s -w -X main.version=$version" \
    -o "$output_directory/rootdiff-${platform/\//-}" ./cmd/rootdiff
done
cd "$output_directory"
sha256sum rootdiff-* >SHA256SUMS
