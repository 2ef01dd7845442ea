# ops-1: a new metadata leader moved replicas at the end of a bulk load

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** Three idle shards moved within seconds of the metadata leader's restart, while three others were still being loaded.
- **Cause:** The peak of the mean write rate lived in one term's leader, and started from 0.
- **Fix:** Each replica reports its own decaying peak, and their mean is a lower bound of the leader's.
- **Test:** `TestNewLeaderLearnsThePeakRateFromTheReplicas`.
- **Cost:** 6 bytes per written replica in a heartbeat. Bursts of different shards add up, which can delay the balancing of a hot shard by minutes.
