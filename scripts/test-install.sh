#!/usr/bin/env bash
# Runs the demo from a release binary, and from "go install" of HEAD through a local git URL.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
module=$(cd "$repository" && go list -m)
work_directory=$(mktemp -d)
trap 'chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
cd "$work_directory"

"$repository/scripts/release.sh" "$work_directory/dist"
"dist/rootdiff-$(go env GOOS)-$(go env GOARCH)" demo

# A private module cache keeps this commit out of the user's; theirs serves the dependencies.
git clone --quiet --bare "$repository" rootdiff.git
GIT_CONFIG_COUNT=2 GIT_CONFIG_KEY_0="url.file://$work_directory/rootdiff.git.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
  GIT_CONFIG_KEY_1=protocol.file.allow GIT_CONFIG_VALUE_1=always GIT_ALLOW_PROTOCOL=file:https \
  GOPRIVATE=$module GOSUMDB=off GOPROXY="file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)" \
  GOMODCACHE="$work_directory/modules" GOBIN="$work_directory/bin" \
  go install -trimpath "$module/cmd/rootdiff@$(git -C rootdiff.git rev-parse HEAD)"
bin/rootdiff demo
