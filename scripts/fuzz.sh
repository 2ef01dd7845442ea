#!/usr/bin/env bash
# Runs every fuzz target and property test on random inputs. "go test" only replays the committed inputs and one seed.
# Usage: scripts/fuzz.sh [EXECUTION_COUNT]. Commit the file that a failed target writes under testdata/fuzz with its fix.
set -euo pipefail
cd "$(dirname "$0")/.."

# The budget is an execution count, since a time budget can expire inside the fuzzing engine and fail the run.
git grep -oE '^func Fuzz\w+' -- '*_test.go' | while IFS=': ' read -r file _ target; do
	go test -run '^$' -fuzz "^$target\$" -fuzztime "${1:-5000}x" -fuzzminimizetime 10x -parallel 4 "./$(dirname "$file")"
done
go test -count 1 $(git grep -l 'propertyseed.Main' -- '*_test.go' | xargs dirname | sed 's|^|./|') -rapid.seed 0
