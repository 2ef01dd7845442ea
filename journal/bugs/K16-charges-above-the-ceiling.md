# K16: Charges above the ceiling refused small writes (partly open)

- **Found by:** a load test of stalled readers, and a design review (a model).
- **Symptom:** Stalled readers overfilled the budget, so small writes got `overloaded`. Doorbell frames were not charged, each Go client could hold 64 unsent values of 1 MiB, and a repair span up to 250 MiB instead of 32.
- **Cause:** Responses are charged once they exist. A halved span kept the pages that its remaining versions referred to.
- **Fix:** Small writes have an eighth of the budget whatever else is charged. Every stream message is a transfer. Go clients' unsent values share a quarter of the budget, beyond which each stream gets one at a time. A halved span copies its versions. A leader's pending writes keep their own documented limit.
- **Test:** `TestSmallRequestsHaveAnEighthOfAnOverchargedBudget`, `TestSlowGoClientsShareAQuarterOfTheBudgetForValues`, `TestHalvedSpanHoldsOnlyItsOwnVersions`.
- **Cost and limits:** A value that does not fit is read twice. **Open:** each stream may still have one response beyond the budget until the stalled ones are evicted, after 250 to 350 ms: 128 new clients held 128 MiB of a 64 MiB budget (`TestUnreadResponsesNeverExceedTheBudget`). Making those reads wait would deadlock with the gateway's requests, which hold reservations while they wait for the same streams.
