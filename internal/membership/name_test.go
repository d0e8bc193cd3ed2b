package membership_test

import (
	"testing"

	"tavora.example/fedledger/internal/membership"
)

func TestNameRuleDoesNotFollowTheUnicodeVersion(t *testing.T) {
	for name, expected := range map[string]bool{
		"Hôpital 北":   true,
		"\U0002ebf0":  true, // Assigned in Unicode 15.1.
		"\U00050000":  true, // Unassigned in Unicode 17.0.
		"a\u202eb":    false,
		"a\u00a0":     false,
		"a ":          false,
		"a\u2065":     false, // Reserved for an invisible character.
		"a\U000f0000": false,
		"a\xff":       false,
	} {
		if err := membership.ValidateName(name); (err == nil) != expected {
			t.Errorf("ValidateName(%+q)=%v, expected validity %t", name, err, expected)
		}
	}
}

func TestAddressGrammar(t *testing.T) {
	for address, expected := range map[string]bool{
		"a.example:7400": true, "[fe80::1%eth0]:1": true, "[a]:065535": true,
		"a": false, "7400": false, ":1": false, "a:": false, "a:65536": false, "a:+1": false, "::1:1": false,
		"[]:1": false, "[a:1": false, "[a]b:1": false, "a b:1": false, "a:1\n": false,
	} {
		if err := membership.ValidateAddress(address); (err == nil) != expected {
			t.Errorf("ValidateAddress(%q)=%v, expected validity %t", address, err, expected)
		}
	}
}
