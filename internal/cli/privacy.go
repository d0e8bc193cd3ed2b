package cli

import "tavora.example/fedledger/internal/membership"

func describePrivacy(privacy membership.Privacy) string {
	return string(privacy) + ": " + privacy.GetConsequence()
}
