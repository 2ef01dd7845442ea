# cli-16: decoder replaces bytes

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Bytes that were invalid in the file's encoding became U+FFFD, and merged keys.
- **Cause:** The decoders of x/text replace them without an error.
- **Fix:** A U+FFFD that the source does not encode is refused with its line.
- **Test:** `TestUndecodableBytesAreRefused`.
