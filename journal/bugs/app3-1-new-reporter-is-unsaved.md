# app3-1, app3-7: the metadata leader lost the reports of a short run

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** A held consumer's cursors got `resnapshot` if the metadata leader stopped within 10 s of a second process's run (app3-1), or within a second of a return (app3-7).
- **Cause:** A record was replicated only in a periodic round, and only if the saved one was 10 s old, even if that did not cover the new report.
- **Fix:** The report of a new or returning process is replicated in the next round, which starts at once if the name has a hold.
- **Fix of a clean end:** A report is acknowledged before it is replicated, so that reads never wait for the metadata group. When a held `Follow` ends, it therefore repeats its last report with `needs_commit`. The node passes that and the run's queued reports to the leader, and answers once the replicated record covers the run. It needs format version 3.
- **Open:** The leader's stop still loses a run that is killed before the commit, that ends while the metadata group cannot commit for 2 s, or whose hold is placed afterwards. Only delivering no batch before that commit would cover these, which would stop every starting named consumer during an outage of the metadata group.
- **Test:** `TestReportThatWidensAHoldIsReplicatedAtOnce`, `TestLastReportOfAHeldRunWaitsForItsCommit`, and on a real node `TestShortHeldRunSurvivesTheMetadataLeader`; expected failure: `TestReportSurvivesALeaderThatStopsBeforeItsCommit`.
- **Cost:** One saved record per start of a named consumer, and an early round if it is held. A held `Follow` makes one more call at its end, and returns up to 2 s later without a metadata leader. With more than 17 running processes under one name, every report counts as new: an independent tester (a model) measured 534 KB of log in 20 s for 30 held ones, against 24 KB before.
- **Resolution:** Closed by [slots](../slots.md). That includes app3-7: a held run gets no root before its slot is committed. `TestOnlyAHeldConsumerWaitsForItsReport`, `TestOpenedSlotSurvivesTheMetadataLeader`.
