package wire

// UnconfirmedMetadataNotice describes a cluster from a restart of its metadata group until the confirmation.
const UnconfirmedMetadataNotice = `a recovery may have lost the latest changes of the metadata, so no token is accepted, no record or history expires, and stopped ` +
	`groups stay stopped; repeat those changes, and run "rootdiff cluster confirm-metadata"`
