package config

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// The zone of a link-local address names an interface of one machine, and means nothing at another hospital.
func TestLinkLocalAddressIsRefused(t *testing.T) {
	if err := CheckDialedAddress("[2001:db8::1]:7400"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "a link-local address is accepted as a hospital's address", func() error {
		const address = "[fe80::1%eth0]:7400"
		if CheckDialedAddress(address) == nil {
			return fmt.Errorf("address %q is accepted, expected a refusal", address)
		}
		return nil
	})
}
