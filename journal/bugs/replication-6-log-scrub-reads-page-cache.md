# replication-6: The log's scrub missed damage on the device

- **Found by:** an independent tester of replication (a model).
- **Symptom:** A flipped bit below the page cache went unnoticed until a reboot, at which the node lost its log.
- **Cause:** The scrub read through the log's buffered descriptor.
- **Fix:** It opens each file by path, with direct reads. If the open descriptor still reads intact frames, it copies them to a new file, verifies that and renames it into place. Failing the log instead would have discarded the only good copy. The first pass now starts within a minute, so a node that restarts often is scrubbed too (part of K21).
- **Test:** `TestScrubReplacesFileThatIsDamagedBelowPageCache`.
- **Cost and limits:** The scrub reads the log from the device. Writes wait while a file of up to 64 MiB is copied; that was not timed.
