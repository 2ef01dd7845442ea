# tcli-3: cluster init exited with 4 when its retry reached another --join node

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** The founder died just after one other node had joined, and the third refused the repeated request.
- **Cause:** The first fix of [tfix-4](tfix-4-init-beside-a-silent-founder.md) covered only nodes outside `--join`.
- **Fix:** Every node without a cluster passes the request to a member.
- **Test:** `TestRepeatedInitBesideASilentFounderReachesAnotherMember`.
- **Cost:** None.
