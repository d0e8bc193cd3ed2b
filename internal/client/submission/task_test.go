package submission

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/wire"
)

func TestQuorumCannotJoinAStudyForAHospital(t *testing.T) {
	ownKey := identity.NewKeyFromSeed(wire.Digest{1})
	otherKey := identity.NewKeyFromSeed(wire.Digest{2})
	ledger := wire.Digest{3}
	hospitals := []membership.Hospital{{Name: "own", Key: ownKey.GetPublicKey()}}
	settings := membership.Settings{Privacy: membership.PrivacyCohort, Cohort: "ct,b,c"}
	founding := &membership.Membership{Hospitals: hospitals, Study: membership.Study{Settings: settings}}
	type scenario struct {
		opening *Opening
		consent *membership.Consent
		source  *AcceptanceSource
	}
	replaceKey := func(test scenario) {
		test.consent.Sign(otherKey, ledger)
		test.opening.Hospitals = []membership.Hospital{{Name: "own", Key: otherKey.GetPublicKey()}}
	}
	const notJoined = "has not joined"
	for name, test := range map[string]struct {
		change   func(scenario)
		expected string
	}{
		"joined":       {func(scenario) {}, ""},
		"no consent":   {func(test scenario) { *test.consent = membership.Consent{} }, notJoined},
		"other ledger": {func(test scenario) { test.consent.Sign(ownKey, wire.Digest{4}) }, notJoined},
		"new trainer":  {func(test scenario) { test.opening.Terms.Trainer = wire.Digest{5} }, notJoined},
		"other study":  {func(test scenario) { test.opening.Terms.Study++ }, notJoined},
		"left": {func(test scenario) {
			test.consent.HasLeft = true
			test.consent.Sign(ownKey, ledger)
		}, notJoined},
		"other workstation": {func(test scenario) { test.source.Workstation = "mri" }, "without workstation"},
		"weaker policy":     {func(test scenario) { test.opening.Settings.Privacy = "exact" }, "differ from the terms"},
		"other tensors": {func(test scenario) {
			manifest, _ := model.NewFlatModel(3)
			test.opening.Manifest = *manifest
		}, "differ from the terms"},
		"replaced key": {replaceKey, "hospital_key"},
		"confirmed key": {func(test scenario) {
			replaceKey(test)
			test.source.ConfirmedKey = otherKey.GetPublicKey()
		}, ""},
	} {
		committee := membership.NewCommittee(ledger, membership.FirstEpoch, hospitals)
		terms := &membership.Terms{
			Study: 1, Policy: settings.GetPolicy(), Manifest: wire.HashBytes(wire.Encode(&model.Manifest{})),
		}
		opening := &Opening{Opening: protocol.Opening{
			Domain: committee.GetDomain(1), Hospitals: hospitals, Settings: settings, Terms: terms,
		}}
		consent := membership.Consent{Study: 1, Terms: terms.ComputeDigest(ledger), Workstations: []string{"ct"}}
		consent.Sign(ownKey, ledger)
		source := AcceptanceSource{Hospital: "own", Workstation: "ct", Founding: founding}
		test.change(scenario{opening, &consent, &source})
		opening.Consents = map[string]membership.Consent{"own": consent}
		err := NewTrust(committee, hospitals).CheckAcceptance(opening, source)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the refusal is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestRosterMustKeepToTheTerms(t *testing.T) {
	opening := &Opening{Opening: protocol.Opening{
		Hospitals: []membership.Hospital{{Name: "own"}, {Name: "outside"}},
		Terms:     &membership.Terms{Plan: membership.Plan{Participants: []string{"own"}, CollusionLimit: 2}},
	}}
	for expected, roster := range map[string]protocol.Roster{
		"collusion_limit=1":  {CollusionLimit: 1},
		`hospital "outside"`: {CollusionLimit: 2, Members: []mask.Member{{}, {Workstation: 1, Hospital: 1}}},
	} {
		if err := validateRoster(&roster, opening); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestReplacedKeyMayJoinOnlyWhatTheKnownKeyHasJoined(t *testing.T) {
	ownKey := identity.NewKeyFromSeed(wire.Digest{1})
	newKey := identity.NewKeyFromSeed(wire.Digest{2})
	ledger := wire.Digest{3}
	hospitals := []membership.Hospital{{Name: "own", Key: ownKey.GetPublicKey()}}
	settings := membership.Settings{Privacy: membership.PrivacyExact}
	founding := &membership.Membership{Hospitals: hospitals, Study: membership.Study{Settings: settings}}
	committee := membership.NewCommittee(ledger, membership.FirstEpoch, hospitals)
	trust := NewTrust(committee, hospitals)
	for index, step := range []struct {
		key                   *identity.PrivateKey
		version               uint64
		workstation, expected string
	}{
		{newKey, 1, "ct", "hospital_key"},
		{ownKey, 1, "mri", "without workstation"},
		{newKey, 1, "ct", "hospital_key"},
		{ownKey, 1, "ct", ""},
		{newKey, 1, "ct", ""},
		{newKey, 2, "ct", "hospital_key"},
	} {
		terms := &membership.Terms{
			Study: 1, Version: step.version, Policy: settings.GetPolicy(),
			Manifest: wire.HashBytes(wire.Encode(&model.Manifest{})),
		}
		consent := membership.Consent{
			Study: 1, Terms: terms.ComputeDigest(ledger), Workstations: []string{step.workstation},
		}
		consent.Sign(step.key, ledger)
		opening := &Opening{Opening: protocol.Opening{
			Domain: committee.GetDomain(1), Hospitals: hospitals, Settings: settings, Terms: terms,
			Consents: map[string]membership.Consent{"own": consent},
		}}
		err := trust.CheckAcceptance(opening, AcceptanceSource{Hospital: "own", Workstation: "ct", Founding: founding})
		if (err == nil) != (step.expected == "") || err != nil && !strings.Contains(err.Error(), step.expected) {
			t.Errorf("step %d: the refusal is %v, expected %q", index, err, step.expected)
		}
		state, _ := trust.MarshalState(0)
		trust = NewTrust(committee, hospitals)
		if err := trust.RestoreState(state); err != nil {
			t.Fatal(err)
		}
	}
}
