# audit-3: the container image has no root certificates (open)

- **Found by:** an independent tester of backups (a model).
- **Symptom:** With the image's files, `backup create` to an HTTPS endpoint failed with an unknown certificate authority.
- **Cause:** The final stage is `scratch`, and neither it nor the executable has a CA bundle.
- **Fix:** Not attempted yet.
- **Test:** `TestContainerImageHasRootCertificates` in `cmd/rootdiff` expects the failure. It reads the Dockerfile, and builds no image.
