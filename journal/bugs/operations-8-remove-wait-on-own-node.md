# operations-8: remove wait on own node

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `node remove --wait` against the removed node failed after the whole timeout.
- **Cause:** The command knew no other member.
- **Fix:** It learns three other members before it sends the request.
- **Tests:** `TestRemovalOfTheOnlyEndpointIsConfirmedByAnotherMember`.
