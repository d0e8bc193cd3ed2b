package submission

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// The hospital is not in the genesis file.
func TestReplacedKeyWidensNoConsentOfALaterHospital(t *testing.T) {
	ownKey := identity.NewKeyFromSeed(wire.Digest{1})
	newKey := identity.NewKeyFromSeed(wire.Digest{2})
	ledger := wire.Digest{3}
	founders := []membership.Hospital{{Name: "founder", Key: identity.NewKeyFromSeed(wire.Digest{4}).GetPublicKey()}}
	committee := membership.NewCommittee(ledger, membership.FirstEpoch, founders)
	settings := membership.Settings{Privacy: membership.PrivacyExact}
	newOpening := func(key *identity.PrivateKey, wideningCount uint64) *Opening {
		terms := &membership.Terms{
			Study: 1, Policy: settings.GetPolicy(), Manifest: wire.HashBytes(wire.Encode(&model.Manifest{})),
		}
		consent := membership.Consent{Study: 1, Terms: terms.ComputeDigest(ledger)}
		consent.Sign(key, ledger)
		consent.History.WideningCount = wideningCount
		return &Opening{Opening: protocol.Opening{
			Domain: committee.GetDomain(1), Hospitals: []membership.Hospital{{Name: "own", Key: key.GetPublicKey()}},
			Settings: settings, Terms: terms, Consents: map[string]membership.Consent{"own": consent},
		}}
	}
	marshalState := func(trust *Trust) []byte {
		state, _ := trust.MarshalState(0)
		return state
	}
	type step = func(*Trust, *AcceptanceSource) error
	join := func(wideningCount uint64) step {
		return func(trust *Trust, source *AcceptanceSource) error {
			return trust.CheckAcceptance(newOpening(ownKey, wideningCount), *source)
		}
	}
	confirm := func(key *identity.PrivateKey) step {
		return func(_ *Trust, source *AcceptanceSource) error {
			source.ConfirmedKey = key.GetPublicKey()
			return nil
		}
	}
	pin := func(key *identity.PrivateKey) step {
		return func(trust *Trust, _ *AcceptanceSource) error {
			trust.hospitalKey = key.GetPublicKey()
			return nil
		}
	}
	adoptPin := func(trust *Trust, source *AcceptanceSource) error {
		related := NewTrust(committee, founders)
		_ = pin(ownKey)(related, source)
		ownState := marshalState(trust)
		if err := trust.AdoptValidators(marshalState(related)); err != nil {
			return err
		}
		return trust.RestoreState(ownState)
	}
	for name, test := range map[string]struct {
		steps []step
		// isLaterKey is what the ledger states of the new key.
		isLaterKey, isRefused bool
	}{
		"first opening":                  {nil, true, true},
		"hospital_key":                   {[]step{confirm(ownKey)}, false, true},
		"hospital_key after a wrong pin": {[]step{pin(newKey), confirm(ownKey)}, false, true},
		"client of another study":        {[]step{adoptPin}, false, true},
		"departure that is undone":       {[]step{join(0)}, true, true},
		"renewal":                        {[]step{join(0), join(1)}, true, false},
		"hospital_key names the new key": {[]step{join(0), confirm(newKey)}, true, false},
	} {
		trust := NewTrust(committee, founders)
		source := &AcceptanceSource{Hospital: "own", Founding: &membership.Membership{Hospitals: founders}}
		source.Founding.Settings = settings
		for _, step := range test.steps {
			if err := step(trust, source); err != nil {
				t.Fatal(err)
			}
		}
		restarted := NewTrust(committee, founders)
		if err := restarted.RestoreState(marshalState(trust)); err != nil {
			t.Fatal(err)
		}
		opening := newOpening(newKey, 1)
		consent := opening.Consents["own"]
		consent.History.IsByLaterKey = test.isLaterKey
		opening.Consents["own"] = consent
		err := restarted.CheckAcceptance(opening, *source)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "hospital_key") {
			t.Errorf("%s: the refusal is %v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}
