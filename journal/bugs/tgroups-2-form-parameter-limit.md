# tgroups-2: HTTP refused a confirmation of 10,000 cursors

- **Found by:** An independent tester of consumer groups and holds (a model).
- **Symptom:** `POST /v1/confirm` answered `invalid_argument` for 1.2 MB of cursors, although the manual allows 4 MiB.
- **Cause:** `url.ParseQuery` refuses more than 10,000 parameters.
- **Fix:** The gateway parses one parameter at a time, and accepts 65,536, as it does for the items of a list. A cursor has more than 64 bytes, so 4 MiB of them fit.
- **Test:** `TestFormMayHaveAsManyParametersAsAListHasItems`.
- **Cost:** One small map per parameter.
