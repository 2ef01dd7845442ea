# guards-12: Invalid names were accepted silently (also leads-9)

- **Found by:** An independent tester of the guards and limits (a model).
- **Symptom:** A group name that is not UTF-8 gave a stream without data or error, and an overlong consumer name was never listed.
- **Cause:** The request failed in marshalling and was retried, and a report's refusal was discarded.
- **Fix:** `Follow` and `ConfirmCursors`, which gRPC, HTTP and the CLI use, validate names, and the latter also its cursors and size, before any request.
- **Test:** `TestInvalidConsumerNamesAreRefusedBeforeAnyRequest`.
