#!/usr/bin/env bash
# Runs workloads on up to five systems in turn, and prints one line of target measures per run.
# It needs jq and GNU timeout. docs/benchmarks.md explains the output.
set -euo pipefail

exit_with_usage() {
  cat >&2 <<'USAGE'
Usage: scripts/compare.sh [OPTION...] 'WORKLOAD [FLAG...]'...
  -c PATH       the current rootdiff executable
  -p PATH       the previous release with the current workloads, from scripts/build-release-bench.sh
  -b PATH       rootdiff built from the baseline, commit a7d7017
  -e PATH       the executable of benchmarks/etcd
  -v PATH       the executable of benchmarks/valkey
  -E FLAGS      extra flags for etcd only
  -r COUNT      rounds (default 3)
  -t SECONDS    timeout of each run (default 240)
  -o DIRECTORY  where each run's JSON result and log are kept (default: a new temporary directory)
At least one of -c, -p, -b, -e and -v is required. The clusters' data goes under $TMPDIR, which must be a real disk.
USAGE
  exit 2
}

# A run that has reached its timeout gets this long to print its result, and then as long after SIGTERM.
readonly shutdown_seconds=15

systems=() executables=() etcd_flags='' round_count=3 timeout_seconds=240 output_directory=''
while getopts c:p:b:e:v:E:r:t:o: option; do
  case $option in
    c) systems+=(current) executables+=("$OPTARG") ;;
    p) systems+=(previous) executables+=("$OPTARG") ;;
    b) systems+=(baseline) executables+=("$OPTARG") ;;
    e) systems+=(etcd) executables+=("$OPTARG") ;;
    v) systems+=(valkey) executables+=("$OPTARG") ;;
    E) etcd_flags=$OPTARG ;;
    r) round_count=$OPTARG ;;
    t) timeout_seconds=$OPTARG ;;
    o) output_directory=$OPTARG ;;
    *) exit_with_usage ;;
  esac
done
shift $((OPTIND - 1))
[[ $# -gt 0 && ${#systems[@]} -gt 0 && $round_count =~ ^[1-9][0-9]*$ && $timeout_seconds =~ ^[1-9][0-9]*$ ]] || exit_with_usage
for executable in jq timeout "${executables[@]}"; do
  command -v "$executable" >/dev/null || { echo "compare.sh: $executable is not an executable" >&2 && exit 2; }
done
output_directory=${output_directory:-$(mktemp -d -t compare-results-XXXXXX)}
mkdir -p "$output_directory"

# print_arguments SYSTEM WORKLOAD prints the arguments that precede the user's flags.
print_arguments() {
  case $1 in
    current | previous) echo "bench $2 --run-timeout ${timeout_seconds}s" ;;
    baseline) echo "bench $2" ;;
    etcd) echo "$2 --run-timeout ${timeout_seconds}s --batch-size 4096" ;;
    valkey) echo "$2 --run-timeout ${timeout_seconds}s" ;;
  esac
  case $1/$2 in
    baseline/failover) echo --faults kill,pause ;; # Its isolation uses proxies, which cannot carry this load.
    etcd/peak) echo --linger 150ms ;;
    etcd/catch-up) echo --lanes 4 --linger 0 --max-total-memory 48GiB ;;
    etcd/storm) echo --linger 25ms ;;
    etcd/failover) echo --linger 25ms --rate 100000 --member-flag=--election-timeout=500 --member-flag=--heartbeat-interval=50 ;;
    valkey/peak) echo --linger 150ms ;;
    valkey/*) echo --linger 0 ;;
    etcd/*) echo --lanes 4 --linger 0 ;;
  esac
}

# A measure that a run did not reach, or that its store does not have, is printed as "-".
# shellcheck disable=SC2016
readonly summary_filter='
def format_number: if . == null then "-" elif . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
def format_measure($name; $value; $unit): "\($name)=\($value | format_number)\(if $value then $unit else "" end)";
def find_phase($name): first(.phases[]? | select(.name == $name)) // null;
def get_quantile($name): if (.count // 0) > 0 then .[$name] else null end;
(first(.phases[]? | select(.is_main)) // null) as $main | .details as $details |
(if .doorbell_count > 0 then $details else null end) as $doorbell_details |
format_measure("write_p99"; $main.write | get_quantile("p99_ms"); "ms") as $write |
format_measure("doorbell_p999"; $main.doorbell | get_quantile("p999_ms"); "ms") as $doorbell |
format_measure("apply_p99"; $main.apply_p99_ms | if . == 0 then null else . end; "ms") as $apply |
format_measure("rate"; $main.writes_per_second; "/s") as $rate |
format_measure("rss"; .max_node_rss_bytes / 1048576; "MiB") as $rss |
[
  if .passed then "pass" elif .completed then "fail" else "incomplete" end,
  if .workload == "quiet" then
    $write, format_measure("doorbell_p99"; $main.doorbell | get_quantile("p99_ms"); "ms"), $apply,
    format_measure("idle_cores"; $details.idle_server_cores; "")
  elif .workload == "hot-shard" then
    $write, format_measure("alone"; find_phase("no subscribers").write | get_quantile("p99_ms"); "ms"), $doorbell,
    format_measure("ceiling"; $details.ceiling_writes_per_second; "/s")
  elif .workload == "catch-up" then
    format_measure("one"; $details.single_catch_up_seconds; "s"), format_measure("all"; $details.catch_up_seconds; "s"), $write,
    format_measure("history_ratio"; $details.long_history_time_ratio; "")
  elif .workload == "offline-hour" or .workload == "real-size" then
    (("one_shard", "cold", "snapshot", "all_shards", "restart_roots") as $step | format_measure($step; $details[$step + "_seconds"]; "s")),
    format_measure("retained"; $details.retained_bytes_per_write_per_replica; "B"), $rss
  elif .workload == "storm" then
    format_measure("doorbells"; $doorbell_details.first_doorbells_seconds; "s"), format_measure("all"; $details.catch_up_seconds; "s"), $write, $rss
  elif .workload == "failover" then
    $rate, "gaps=\([find_phase("steady", "kill", "pause", "isolate").longest_write_gap_ms | format_number] | join("/"))ms",
    format_measure("latest_root"; [$doorbell_details["kill", "pause", "isolate" | . + "_latest_root_seconds"]] | max; "s")
  else $rate, $write, $doorbell, format_measure("doorbell_max"; $main.doorbell | get_quantile("max_ms"); "ms"), $apply,
    format_measure("cores"; $main.server_cores; ""), format_measure("load_cores"; $main.generator_cores; ""), $rss
  end,
  if .violation_count > 0 then "violations=\(.violation_count)" else empty end,
  if .passed then empty else "(\(.failures[0] | gsub("\\s+"; " ") | .[:100]))" end
] | join(" ")'

process_id='' data_directory=''

# Nodes are killed when the benchmark's process exits, for whatever reason.
clean_up_run() {
  if [[ -n $process_id ]]; then
    kill "$process_id" 2>/dev/null || true
    wait "$process_id" || true
  fi
  # A node that is being killed may still create a file.
  [[ -z $data_directory ]] || rm -rf "$data_directory" || { sleep 2 && rm -rf "$data_directory"; }
  process_id='' data_directory=''
}
trap clean_up_run EXIT
trap 'exit 130' INT TERM

# run_benchmark ROUND SYSTEM EXECUTABLE 'WORKLOAD [FLAG...]'
run_benchmark() {
  local round=$1 system=$2 executable=$3 workload flags arguments summary exit_code=0 limit_seconds=$timeout_seconds
  read -r workload flags <<<"$4"
  local output_path=$output_directory/$round-${4//[^a-zA-Z0-9.]/-}-$system
  [[ $system != etcd ]] || flags+=" $etcd_flags"
  [[ $system == baseline ]] || ((limit_seconds += shutdown_seconds)) # The baseline has no --run-timeout.
  data_directory=$(mktemp -d -t compare-data-XXXXXX)
  read -ra arguments <<<"$(print_arguments "$system" "$workload" | tr '\n' ' ') $flags -o json"
  echo "$executable ${arguments[*]}" >"$output_path.log"
  sync -f "$data_directory" # The previous run's deletions must not delay this one's fsyncs.
  SECONDS=0
  # Without --foreground the benchmark gets SIGTERM twice, and the second skips its cleanup.
  timeout --foreground --kill-after "$shutdown_seconds" "$limit_seconds" \
    "$executable" "${arguments[@]}" --work-dir "$data_directory" >"$output_path.json" 2>>"$output_path.log" &
  process_id=$!
  wait "$process_id" 2>>"$output_path.log" || exit_code=$?
  process_id=''
  clean_up_run
  if ! summary=$(jq -r "$summary_filter" "$output_path.json" 2>>"$output_path.log") || [[ -z $summary ]]; then
    summary="no result, exit code $exit_code ($(tail -n 2 "$output_path.log" | tr -s ' \n' ' ' | cut -c -150))"
  fi
  echo "$round $workload $system ${SECONDS}s $summary" | tee -a "$output_directory/summary.txt"
}

echo "Results and logs: $output_directory" >&2
for ((round = 1; round <= round_count; round++)); do
  for workload_with_flags in "$@"; do
    for index in "${!systems[@]}"; do
      run_benchmark "$round" "${systems[index]}" "${executables[index]}" "$workload_with_flags"
    done
  done
done
