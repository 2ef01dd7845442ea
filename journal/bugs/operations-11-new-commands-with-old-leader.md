# operations-11: new commands with old leader

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** With a 0.1.0 metadata leader, `token create --consumer` dropped the names, and `consumer hold` reported an unknown outcome.
- **Cause:** Only the leader checked the format version, and `Unimplemented` counted as a lost response.
- **Fix:** The forwarding node checks the version of a token request, and `Unimplemented` becomes `unavailable`.
- **Tests:** `TestNewCommandsAreUnavailableBesideAnEarlierRelease`.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
