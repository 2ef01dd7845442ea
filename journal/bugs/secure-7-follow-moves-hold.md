# secure-7: follow moves a hold past unread lines

- **Found by:** an independent tester of security (a model).
- **Symptom:** the reader of a held `follow --name` stalled and crashed, and its stored cursor then got `resnapshot`.
- **Cause:** a batch counted as applied when `write` returned, as in cli-3.
- **Fix:** with `--name` too, a batch is confirmed only once it is synced to the file or read from the pipe. Lines in the reader's own
  buffer still count as applied. [app5-3](app5-3-hold-passes-the-readers-cursor.md) makes the hold cover them.
- **Test:** `TestNamedFollowDoesNotConfirmUnreadLines`.
- **Cost:** as for cli-3 and cli-11; not measured.
- **Resolution:** The test was deleted in the change to [one writer per file](../follow-output.md).
