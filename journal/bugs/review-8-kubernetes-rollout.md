# review-8: kubernetes rollout

- **Found by** an independent reviewer of the deployment files (a model).
- **Symptom:** A rollout stopped a second pod while one was down.
- **Cause:** With parallel pod management, the StatefulSet controller ignores unready pods of lower ordinals.
- **Fix:** The manifest uses `OnDelete`, and the manual paces updates with `safe-to-stop`.
- **Tests:** `TestKubernetesManifestDisablesRollingUpdates`.
- **Cost:** Updates need a loop over the pods.
