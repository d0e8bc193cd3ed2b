package governance

import "tavora.example/fedledger/internal/membership"

// SetsPrivacy reports whether change names a privacy policy.
func (change *Change) SetsPrivacy() bool {
	_, isSet := change.Settings["privacy"]
	return isSet && change.Kind != SetConfiguration
}

// GetPrivacy returns the policy of a ledger with settings after change.
func (change *Change) GetPrivacy(settings *membership.Settings) membership.Privacy {
	if change.SetsPrivacy() {
		return membership.Privacy(change.Settings["privacy"])
	}
	return settings.GetPrivacy()
}
