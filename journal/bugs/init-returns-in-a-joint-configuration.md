# `cluster init` returns while the metadata group needs its founder (fixed)

- **Found by:** a simulation of random drains and crashes (a model).
- **Symptom:** `cluster init` succeeded and `status` was healthy. The founder stopped just then, and the metadata group had no leader until it returned: in 94 of 100 seeds.
- **Cause:** The group grows from one voter through a joint configuration, in which every quorum includes the founder. Both checks counted the incoming voters only.
- **Fix:** They count the smaller set of voters.
- **Test:** `TestNewClusterIsNotReadyWhileEveryMetadataQuorumNeedsItsFounder`, `TestHealthyNewClusterSurvivesTheLossOfItsFounder`.
