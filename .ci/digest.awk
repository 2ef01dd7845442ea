# Prints one line for each failure in the log of a step: the test, and its first assertion message.
# Without any, it prints the log's last lines.

function add_failure(name) {
	if (!(name in messages)) { names[++name_count] = name; messages[name] = "" }
}

function has_failed_subtest(name,    other) {
	for (other in messages) if (index(other, name "/") == 1) return 1
	return 0
}

{ line = $0; gsub(/[ \t]+/, " ", line); sub(/^ /, "", line); last_lines[NR % 3] = line }

# A testify assertion has the fields "Error Trace", "Error", "Test" and optionally "Messages".
line ~ /^Error Trace:/ { assertion = trace = ""; field = "trace" }
line ~ /^Error: / && field == "trace" { field = "error"; sub(/^Error: /, "", line) }
line ~ /^Diff:/ && field == "error" { field = "diff" }
line ~ /^Test: / && field != "" {
	add_failure(asserting_test = $2)
	if (asserting_test in has_assertion) asserting_test = ""
	else { has_assertion[asserting_test]; messages[asserting_test] = trace assertion }
	field = ""
	next
}
field == "trace" && line ~ /_test\.go:/ { sub(/.*\//, "", line); trace = trace line " " }
field == "error" && length(assertion) < max_length { assertion = assertion line " " }
line ~ /^Messages: / && asserting_test != "" { messages[asserting_test] = messages[asserting_test] line }

line ~ /^--- FAIL: / { add_failure(current_test = $3) }
line ~ /^[a-z_0-9]+\.go:[0-9]+: ./ && current_test != "" && messages[current_test] == "" { messages[current_test] = line }
line ~ /^(FAIL|ok|--- PASS:|=== RUN)( |$)/ { current_test = "" }
line ~ /^(panic: |fatal error: |WARNING: DATA RACE|not ok )/ || line ~ /^FAIL .*\[(build|setup) failed\]/ { add_failure(line) }

END {
	for (i = 1; i <= name_count; i++) {
		if (messages[names[i]] != "" || !has_failed_subtest(names[i])) print substr(step ": " names[i] " " messages[names[i]], 1, max_length)
	}
	if (!name_count) print substr(step ": " last_lines[(NR + 1) % 3] " " last_lines[(NR + 2) % 3] " " last_lines[NR % 3], 1, max_length)
}
