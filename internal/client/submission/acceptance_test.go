package submission

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// The openings are those that a lying quorum would certify: each states that the hospital accepts its policy.
func TestQuorumCannotFakeOrReplayAnAcceptance(t *testing.T) {
	ownKey := identity.NewKeyFromSeed(wire.Digest{1})
	otherKey := identity.NewKeyFromSeed(wire.Digest{2})
	ledger := wire.Digest{3}
	exact := membership.Settings{Privacy: membership.PrivacyExact}
	cohort := membership.Settings{Privacy: membership.PrivacyCohort, Cohort: "a,b,c,d"}
	smallerCohort := membership.Settings{Privacy: membership.PrivacyCohort, Cohort: "a,b,c"}
	undecided := membership.Settings{Privacy: membership.PrivacyUndecided}
	withNoise := membership.Settings{}
	sign := func(key *identity.PrivateKey, settings membership.Settings, sequence uint64) *membership.Acceptance {
		return membership.SignAcceptance(key, ledger, settings.GetPolicy(), sequence)
	}
	forged := sign(otherKey, exact, 9)
	forged.Key = ownKey.GetPublicKey()
	altered := sign(ownKey, cohort, 9)
	altered.Policy = exact.GetPolicy()

	type step struct {
		settings   membership.Settings
		acceptance *membership.Acceptance
		// expected is a part of the refusal, or empty.
		expected string
	}
	const refused = "accept-privacy"
	for name, test := range map[string]struct {
		founding     membership.Settings
		confirmedKey identity.PublicKey
		steps        []step
	}{
		"no signature": {founding: cohort, steps: []step{
			{exact, nil, refused}, {smallerCohort, nil, refused}, {cohort, nil, ""},
			{exact, &membership.Acceptance{Policy: exact.GetPolicy()}, refused},
		}},
		"false signature": {founding: cohort, steps: []step{
			{exact, forged, refused}, {exact, altered, refused},
			{exact, membership.SignAcceptance(ownKey, wire.Digest{4}, exact.GetPolicy(), 1), refused},
		}},
		"replay": {founding: cohort, steps: []step{
			{exact, sign(ownKey, exact, 1), ""}, {cohort, sign(ownKey, cohort, 2), ""},
			{exact, sign(ownKey, exact, 1), refused}, {exact, nil, refused}, {exact, sign(ownKey, exact, 3), ""},
		}},
		"replaced key": {founding: cohort, steps: []step{
			{cohort, sign(otherKey, cohort, 1), ""}, {exact, sign(otherKey, exact, 2), "hospital_key"},
		}},
		"confirmed key": {founding: cohort, confirmedKey: otherKey.GetPublicKey(), steps: []step{
			{exact, sign(otherKey, exact, 1), ""}, {cohort, sign(otherKey, cohort, 2), ""},
			{exact, sign(ownKey, exact, 3), "hospital_key"},
		}},
		"stronger policy": {founding: exact, steps: []step{{cohort, nil, ""}, {exact, nil, ""}}},
		"upgrade with noise": {founding: withNoise, steps: []step{
			{undecided, nil, "undecided"}, {exact, nil, refused}, {exact, sign(ownKey, exact, 1), ""},
		}},
		"upgrade after the vote": {founding: withNoise, steps: []step{
			{exact, &membership.Acceptance{Policy: undecided.GetPolicy()}, refused}, {exact, nil, refused},
		}},
		"upgrade without noise": {founding: withNoise, steps: []step{
			{exact, nil, refused}, {exact, sign(ownKey, exact, 1), ""},
		}},
		"founded without noise": {founding: membership.Settings{NoiseRatio: new(0.0)}, steps: []step{{exact, nil, ""}}},
		"first opening with another key": {founding: withNoise, confirmedKey: ownKey.GetPublicKey(), steps: []step{
			{exact, sign(otherKey, exact, 1), "hospital_key"}, {exact, sign(ownKey, exact, 1), ""},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			hospitals := []membership.Hospital{{Name: "own", Key: ownKey.GetPublicKey()}}
			founding := &membership.Membership{Hospitals: hospitals, Study: membership.Study{Settings: test.founding}}
			committee := membership.NewCommittee(ledger, membership.FirstEpoch, hospitals)
			trust := NewTrust(committee, hospitals)
			for index, step := range test.steps {
				opening := &Opening{Opening: protocol.Opening{
					Domain: committee.GetDomain(1), Hospitals: hospitals, Settings: step.settings,
				}}
				if step.acceptance != nil {
					opening.Acceptances = membership.Acceptances{"own": *step.acceptance}
				}
				if step.acceptance != nil && step.acceptance.IsSigned() {
					opening.Hospitals = []membership.Hospital{{Name: "own", Key: step.acceptance.Key}}
				}
				err := trust.CheckAcceptance(opening, AcceptanceSource{"own", "", founding, test.confirmedKey})
				if (err == nil) != (step.expected == "") ||
					err != nil && !strings.Contains(err.Error(), step.expected) {
					t.Fatalf("step %d: the refusal is %v, expected %q", index, err, step.expected)
				}
				// The process restarts after each round.
				state, _ := trust.MarshalState(0)
				trust = NewTrust(committee, hospitals)
				if err := trust.RestoreState(state); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// The openings are honest. A quorum has replaced the hospital's key by votes, before the workstation saw any round.
func TestNewWorkstationRefusesWhatOnlyAnUnconfirmedKeyAccepts(t *testing.T) {
	ownKey := identity.NewKeyFromSeed(wire.Digest{1})
	newKey := identity.NewKeyFromSeed(wire.Digest{2})
	ledger := wire.Digest{3}
	exact := membership.Settings{Privacy: membership.PrivacyExact}
	cohort := membership.Settings{Privacy: membership.PrivacyCohort, Cohort: "a,b,c,d"}
	withNoise := membership.Settings{}
	for name, test := range map[string]struct {
		founding, former, current membership.Settings
		isJoiner, isConfirmed     bool
		signer                    *identity.PrivateKey
		// expected is a part of the refusal, or empty.
		expected string
	}{
		"narrowed to a cohort":   {exact, cohort, exact, false, false, newKey, "hospital_key"},
		"joiner":                 {exact, cohort, exact, true, false, newKey, "hospital_key"},
		"upgraded with noise":    {withNoise, withNoise, exact, false, false, newKey, "hospital_key"},
		"removed and added":      {withNoise, withNoise, exact, false, false, nil, "accept-privacy"},
		"confirmed":              {withNoise, withNoise, exact, false, true, newKey, ""},
		"the former policy":      {exact, cohort, cohort, false, false, newKey, ""},
		"exact all along":        {exact, exact, cohort, false, false, newKey, ""},
		"signed before the vote": {cohort, exact, exact, true, false, ownKey, ""},
	} {
		t.Run(name, func(t *testing.T) {
			hospitals := []membership.Hospital{{Name: "own", Key: ownKey.GetPublicKey()}}
			source := AcceptanceSource{Hospital: "own", Founding: &membership.Membership{}}
			source.Founding.Settings = test.founding
			if !test.isJoiner {
				source.Founding.Hospitals = hospitals
			}
			if test.isConfirmed {
				source.ConfirmedKey = newKey.GetPublicKey()
			}
			committee := membership.NewCommittee(ledger, membership.FirstEpoch, hospitals)
			opening := &Opening{Opening: protocol.Opening{
				Domain: committee.GetDomain(1), Settings: test.current,
				Hospitals: []membership.Hospital{{Name: "own", Key: newKey.GetPublicKey()}},
			}}
			if test.former.Privacy != membership.PrivacyExact {
				opening.FormerPolicies = map[string]membership.Policy{"own": test.former.GetPolicy()}
			}
			if test.signer != nil {
				acceptance := membership.SignAcceptance(test.signer, ledger, test.current.GetPolicy(), 1)
				opening.Acceptances = membership.Acceptances{"own": *acceptance}
			}
			trust := NewTrust(committee, hospitals)
			for range 2 { // The first call pins.
				err := trust.CheckAcceptance(opening, source)
				if (err == nil) != (test.expected == "") ||
					err != nil && !strings.Contains(err.Error(), test.expected) {
					t.Fatalf("the refusal is %v, expected %q", err, test.expected)
				}
			}
		})
	}
}

func TestConfirmedAcceptanceOutlastsASecondReplacementOfTheKey(t *testing.T) {
	var keys [3]*identity.PrivateKey
	for index := range keys {
		keys[index] = identity.NewKeyFromSeed(wire.Digest{byte(index)})
	}
	ledger := wire.Digest{3}
	exact := membership.Settings{Privacy: membership.PrivacyExact}
	hospitals := []membership.Hospital{{Name: "own", Key: keys[0].GetPublicKey()}}
	founding := &membership.Membership{Hospitals: hospitals}
	founding.Settings = membership.Settings{Privacy: membership.PrivacyCohort, Cohort: "a,b,c,d"}
	committee := membership.NewCommittee(ledger, membership.FirstEpoch, hospitals)
	acceptance := membership.SignAcceptance(keys[1], ledger, exact.GetPolicy(), 1)
	checkWithKey := func(trust *Trust, key *identity.PrivateKey) error {
		opening := &Opening{Opening: protocol.Opening{
			Domain: committee.GetDomain(1), Settings: exact,
			Hospitals:      []membership.Hospital{{Name: "own", Key: key.GetPublicKey()}},
			FormerPolicies: map[string]membership.Policy{"own": founding.Settings.GetPolicy()},
			Acceptances:    membership.Acceptances{"own": *acceptance},
		}}
		return trust.CheckAcceptance(opening, AcceptanceSource{"own", "", founding, key.GetPublicKey()})
	}
	trust := NewTrust(committee, hospitals)
	for _, key := range keys[1:] {
		if err := checkWithKey(trust, key); err != nil {
			t.Fatal(err)
		}
		state, _ := trust.MarshalState(0)
		trust = NewTrust(committee, hospitals)
		if err := trust.RestoreState(state); err != nil {
			t.Fatal(err)
		}
	}
	err := checkWithKey(NewTrust(committee, hospitals), keys[2])
	if err == nil || !strings.Contains(err.Error(), "accept-privacy") {
		t.Errorf("the refusal of a new workstation is %v, expected one that names accept-privacy", err)
	}
}

// Protocol 5 has pinned the unsigned policy of the first opening if the genesis file had noise.
func TestUnsignedPinAcceptsOnlyTheFoundingPolicy(t *testing.T) {
	key := identity.NewKeyFromSeed(wire.Digest{1}).GetPublicKey()
	hospitals := []membership.Hospital{{Name: "own", Key: key}}
	committee := membership.NewCommittee(wire.Digest{3}, membership.FirstEpoch, hospitals)
	opening := &Opening{Opening: protocol.Opening{
		Domain: committee.GetDomain(1), Hospitals: hospitals,
		Settings: membership.Settings{Privacy: membership.PrivacyExact},
	}}
	trust := NewTrust(committee, hospitals)
	trust.acceptance = membership.Acceptance{Policy: opening.Settings.GetPolicy(), Key: key}
	source := AcceptanceSource{Hospital: "own", Founding: &membership.Membership{Hospitals: hospitals}}
	if err := trust.CheckAcceptance(opening, source); err == nil || !strings.Contains(err.Error(), "accept-privacy") {
		t.Errorf("the refusal is %v, expected one that names accept-privacy", err)
	}
}
