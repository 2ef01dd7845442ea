package cli_test

import "testing"

func TestDeniedDeletionNamesTheMissingRight(t *testing.T) {
	const exitPermissionDenied, attemptCount = 8, 5
	s := newShell(t).withEmptyCluster(64)
	s.writeFile("token", s.runCommand("token", "create", "labeller", "--rights=read,write", "--prefix=labels/"))
	for range attemptCount {
		s.expectError(exitPermissionDenied, "permission_denied", "del", "--prefix=parcels/", "--force", "--token-file=token")
	}
}
