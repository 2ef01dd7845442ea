# restore-7: A CA file with a truncated second certificate was adopted

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** An interrupted copy removed the second CA without a warning.
- **Cause:** `pem.Decode` skips a damaged block, and only revocation lists were counted.
- **Fix:** Every block that begins must decode.
- **Test:** `TestReloadRefusesTruncatedSecondAuthority`.
- **Cost and limits:** A file that is cut exactly between two blocks is still valid.
