# leads-11: advice to empty directory

- **Found by** an independent tester of other testers' leads (a model).
- **Symptom:** A permission error made a node advise emptying its intact directory.
- **Cause:** Every error from the membership files got that advice, also an unknown format version.
- **Fix:** It is given only if every copy is damaged.
- **Tests:** `TestOnlyDamageAdvisesEmptyingTheDirectory`.
