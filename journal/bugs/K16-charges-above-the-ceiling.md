# K16: Charges above the ceiling refused small writes

- **Found by:** a load test of stalled readers, and a design review (a model).
- **Symptom:** Stalled readers overfilled the budget, so small writes got `overloaded`. Doorbell frames were not charged, each Go client could hold 64 unsent values of 1 MiB, and a repair span up to 250 MiB instead of 32.
- **Cause:** Responses are charged once they exist. A halved span kept the pages that its remaining versions referred to.
- **Fix:** Small writes have an eighth of the budget whatever else is charged. Every stream message is a transfer. Go clients' unsent values share a quarter of the budget, beyond which each stream gets one at a time. A halved span copies its versions. A leader's pending writes keep their own documented limit.
- **Test:** `TestSmallRequestsHaveAnEighthOfAnOverchargedBudget`, `TestSlowGoClientsShareAQuarterOfTheBudgetForValues`, `TestHalvedSpanHoldsOnlyItsOwnVersions`.
- **Cost and limits:** A value that does not fit is read twice.
- **Second fix:** Each stream could still have one value beyond the budget until its eviction: 128 new clients held 128 MiB of a 64 MiB budget. A wait for a reservation would deadlock with the gateways' requests, which hold theirs
  while they wait for such streams. So the values have a share of their own, three quarters, for which every stream but a gateway's waits in turn. A waiter starts evictions (`TestUnreadResponsesNeverExceedTheBudget`).
  A value above 32 KiB can now wait behind stalled clients, about 350 ms for each eighth to quarter of the budget that they have requested.
