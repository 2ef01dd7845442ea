# tlang-7: one option that is not a finite number failed the other writes of a Python client

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** `depth=float("nan")` made every write of its request fail with `invalid_argument`. None was applied.
- **Cause:** `json.dumps` writes `NaN`, which is not JSON, so the node refused the body.
- **Fix:** The write raises `ValueError` when it is created.
- **Test:** `testMistakesAreRefused`.
- **Cost:** None.
