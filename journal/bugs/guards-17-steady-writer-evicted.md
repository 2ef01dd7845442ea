# guards-17: A gRPC writer that never paused was disconnected

- **Found by:** an independent tester of limits (a model).
- **Symptom:** With 200 writes of 64 KiB in flight at 100 Mbit/s, the connection was closed 14 times in 10 s.
- **Cause:** HTTP/2 interleaves the calls, so each took over 250 ms, and each such call counted as 2 MiB. An eviction closed the whole connection.
- **Fix:** A request counts at its announced size. If incomplete requests do exceed the budget, an eviction answers single calls with `overloaded`, and the others continue.
- **Test:** `TestSlowWritesThatFitTheBudgetAllSucceed`, `TestSlowWritesAboveTheBudgetAreRefusedWithoutClosingTheConnection`.
- **Cost and limits:** Progress is still counted in whole messages.
