# leads-10: A shared target expired early

- **Found by:** An independent tester who followed up earlier leads (a model).
- **Symptom:** With a retention of 15 s, a delivered root was refused after 12 s.
- **Cause:** A target was shared for 10 s, whatever the retention margin.
- **Fix:** It is shared for at most half of the margin.
- **Test:** `TestTargetIsSharedOnlyWithinTheRetentionMargin`.
- **Cost:** Fewer shared pages with a retention below 400 s.
