#!/bin/bash
# usage: pause_consumer.sh ROOTDIFF DATA_DIRECTORY CONSUMER_CORE CONSUMER...
# Times builds of main.go on one core, of which they get a third: stopped for two thirds of each period, or beside two busy processes.
# Run it on the other cores, with REQUEST_DELAY=20ms.
rootdiff=$1 directory=$2 core=$3
shift 3
[ -e "$directory" ] || needs_load=1
rm -f "$directory/cluster.json"
"$rootdiff" dev --shards 1 --data-dir "$directory" -- --cache-size 512MiB --memory-limit 2GiB >/dev/null 2>&1 &
cluster=$!
until [ -e "$directory/cluster.json" ]; do sleep 0.2; done
[ -n "${needs_load:-}" ] && "$1" load && sleep 15
for period in ${PERIODS:-0 0.03 0.09 0.3 busy}; do
	burners=()
	if [ "$period" = busy ]; then
		for _ in 1 2; do
			taskset -c "$core" sh -c 'while :; do :; done' &
			burners+=($!)
		done
	fi
	for consumer in "$@"; do
		printf 'period %s, %s: ' "$period" "$(basename "$consumer")"
		for _ in 1 2 3; do
			python3 - "${period/busy/0}" taskset -c "$core" "$consumer" 1 <<'END'
import random, signal, subprocess, sys, time
period, consumer = float(sys.argv[1]), subprocess.Popen(sys.argv[2:])
while period > 0 and consumer.poll() is None:
    time.sleep(random.expovariate(3 / period))
    consumer.send_signal(signal.SIGSTOP)
    time.sleep(random.expovariate(1.5 / period))
    consumer.send_signal(signal.SIGCONT)
consumer.wait()
END
		done
		echo
	done
	[ "$period" != busy ] || kill "${burners[@]}"
done
kill "$cluster"
wait "$cluster"
