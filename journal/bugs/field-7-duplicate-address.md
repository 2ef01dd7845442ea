# field-7: duplicate address

- **Found by** an independent tester of faults reported for similar systems (a model).
- **Symptom:** A member registered the address of another, running member.
- **Cause:** Only the former address was checked, and only for the same node ID.
- **Fix:** The node, and the member that receives its heartbeat, also ask who answers at the new address.
- **Tests:** `TestMemberCannotTakeRunningMembersAddress`.
