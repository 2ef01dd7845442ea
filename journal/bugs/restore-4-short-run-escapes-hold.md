# restore-4: A short run ended outside its hold (also secure-3)

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With one node down, held jobs that ran for under a second later got `resnapshot`.
- **Cause:** The report that reopens the hold went to one node, and its failure was ignored.
- **Fix:** A report is repeated on other nodes, and for up to 2 s after `Follow` has ended. A node that dies with the only report of a run in its queue still loses it
  (K29).
- **Test:** `TestShortFollowRepeatsItsFailedReport`.
- **Cost:** A named `Follow` returns up to 2 s later while its reports fail.
