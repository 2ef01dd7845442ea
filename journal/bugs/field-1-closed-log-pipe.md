# field-1, review-1: A node died when its log's reader exited

- **Found by:** an independent tester of operational accidents, and a reviewer as review-1 (a model).
- **Symptom:** Two nodes died of SIGPIPE together when they logged a peer's restart.
- **Cause:** Go ends a process on `EPIPE` at its standard error, unless it handles that signal. SIGHUP also ended a node, and systemd restarts after neither.
- **Fix:** `serve` ignores both signals.
- **Test:** `TestNodeSurvivesClosedLogAndHangup`.
- **Cost and limits:** A node in a terminal outlives that terminal.
