#!/bin/bash
# usage: run.sh ROOTDIFF DATA_DIRECTORY CONSUMER...
# Times builds of main.go on three nodes, of which the last is stopped for a part of the time, as by steal time.
rootdiff=$1 directory=$2
shift 2
[ -e "$directory" ] || needs_load=1
rm -f "$directory/cluster.json"
"$rootdiff" dev --shards 1 --data-dir "$directory" -- --cache-size 64MiB --memory-limit 2GiB >/dev/null 2>&1 &
cluster=$!
until [ -e "$directory/cluster.json" ]; do sleep 0.2; done
[ -n "${needs_load:-}" ] && "$1" load && sleep 15
node=$(jq '.nodes[2].pid' "$directory/cluster.json")
for pause in ${PAUSES:-0 0.04 0.2}; do
	(while [ "$pause" != 0 ]; do kill -STOP "$node"; sleep "$pause"; kill -CONT "$node"; sleep 0.01; done) &
	stutter=$!
	for consumer in "$@"; do
		printf 'pause %s s, %s: ' "$pause" "$(basename "$consumer")"
		for _ in 1 2 3 4; do "$consumer" 1; done
		echo
	done
	kill "$stutter" 2>/dev/null
	wait "$stutter"
	kill -CONT "$node"
done
kill "$cluster"
wait "$cluster"
