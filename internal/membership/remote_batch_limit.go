package membership

const (
	defaultRemoteBatchLimit = 12
	// legacyRemoteBatchLimit was the default before protocol 5, when remote batches had no slot quota.
	legacyRemoteBatchLimit = 4
)

// UpgradeRemoteBatchLimit replaces the earlier default with the current one, once, at the upgrade to protocol 5.
func (settings *Settings) UpgradeRemoteBatchLimit() {
	if settings.RemoteBatchLimit == legacyRemoteBatchLimit {
		settings.RemoteBatchLimit = defaultRemoteBatchLimit
	}
}
