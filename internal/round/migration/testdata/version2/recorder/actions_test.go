package recorder

import (
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func (generator *generator) appendAction(payloads []*protocol.Payload, author int) []*protocol.Payload {
	executor := generator.state.Governance
	proposal := governance.Proposal{ID: generator.state.Snapshot.Governance.ProposalCount + 1}
	if open := executor.ListOpenProposals(); len(open) > 0 && generator.IntN(20) > 0 {
		proposal = open[generator.IntN(min(len(open), 2))]
	}
	name := formatName("workstation", generator.IntN(24))
	key := newPrivateKey(28 + generator.IntN(40))
	hospital := generator.state.Membership.Hospitals[author].Name
	proof := governance.ProvePossession(key, pickElement(generator, hospital, hospital, "other"))
	var action governance.Action
	switch generator.IntN(32) {
	case 0:
		action.Withdraw = proposal.ID
	case 1:
		action.Revoke = []string{name}
	case 2, 3:
		action.Enroll = []governance.Enrollment{{
			Name: name, Key: key.GetPublicKey(), MaxSampleCount: 40 * generator.Uint32N(4), PossessionProof: proof,
		}}
	case 4:
		action.ShareKey = new(newShareKey(generator.IntN(3)))
	case 5:
		action.EnrollStandby = &governance.StandbyEnrollment{PossessionProof: proof, Standby: membership.Standby{
			Key: key.GetPublicKey(), Address: generator.pickAddress(),
			LocalAddress: pickElement(generator, "", generator.pickAddress()),
		}}
	case 6:
		action.RevokeStandby = true
	case 7, 8, 9, 10, 11, 12:
		expiry := generator.state.UnixMillis + generator.Int64N(60)*timeStepMillis
		action.Propose = &governance.Motion{Change: generator.newChange(), ExpiresUnixMillis: expiry}
		// Of two equal changes, the second is usually rejected, with a reason in the log.
		if open := executor.ListOpenProposals(); len(open) > 0 && generator.IntN(5) == 0 {
			action.Propose.Change = open[len(open)-1].Change
		}
	default:
		action = *proposal.NewApproval()
	}
	// The copy of a change that version 1 proposed may lack its request's signature.
	if action.Validate() != nil {
		return payloads
	}
	index := executor.GetActionCount(identity.HospitalIndex(author)) + generator.IntN(21)/20
	submission := governance.Submission{Index: index, Action: action}
	return append(payloads, generator.newPayload(author, protocol.PayloadGovernance, submission))
}

func (generator *generator) pickAddress() string {
	return pickElement(generator, "host:1", "other:1", "other:2", "other:3", "other:4", "invalid")
}

func (generator *generator) newChange() governance.Change {
	name := formatName("hospital", 2+generator.IntN(6))
	auditor := pickElement(generator, "first", "second", " invalid")
	key := newPrivateKey(26 + generator.IntN(12))
	hospital := membership.Hospital{
		Name: name, Address: generator.pickAddress(), Key: key.GetPublicKey(), ShareKey: newShareKey(generator.IntN(3)),
		Quota:       pickElement(generator, 1, 3, 4, 8, 20_000),
		SampleQuota: pickElement[uint64](generator, 0, 3, 4, 170, 2000, 1<<50),
	}
	signature := key.Sign(membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil))
	manifest, file := model.NewFlatModel(1 + generator.IntN(3))
	retained := pickElement(generator, generator.state.Models...)
	pinned := pickElement(generator, append([]wire.Digest{{1}}, generator.state.Membership.PinnedModels...)...)
	investigated := pickElement(generator, append(generator.state.Snapshot.Investigations.ListOpenRounds(), 1)...)
	configuration := map[string]string{
		pickElement(generator, "a", "b", "c", "!"): pickElement(generator, "", "é", strings.Repeat("x", 1500)),
	}
	return pickElement(generator,
		governance.NewValidatorChange(governance.AddHospital, hospital, signature),
		governance.NewValidatorChange(governance.ReplaceKey, hospital, signature),
		governance.Change{Kind: "remove_hospital", Name: name},
		governance.Change{Kind: "suspend_hospital", Name: name},
		governance.Change{Kind: "resume_hospital", Name: name},
		governance.Change{Kind: "set_address", Name: name, Address: hospital.Address},
		governance.Change{Kind: "set_quota", Name: name, Quota: hospital.Quota},
		governance.Change{Kind: "set_sample_quota", Name: name, SampleQuota: hospital.SampleQuota},
		generator.newSettingsChange(), generator.newSettingsChange(), generator.newSettingsChange(),
		generator.newSettingsChange(), generator.newSettingsChange(), generator.newSettingsChange(),
		governance.Change{Kind: "set_configuration", Settings: pickElement(generator, configuration, configuration, nil)},
		governance.Change{Kind: pickElement[governance.Kind](generator, "pause_training", "resume_training")},
		governance.Change{Kind: "resume_training"},
		governance.Change{Kind: "add_auditor", Name: auditor, Key: hospital.Key},
		governance.Change{Kind: "remove_auditor", Name: auditor},
		governance.Change{Kind: "pin_model", Model: pickElement(generator, retained.Digest, pinned)},
		governance.Change{Kind: "unpin_model", Model: pinned},
		governance.Change{Kind: "cancel_investigation", Round: investigated},
		governance.NewModelChange(manifest, file),
		generator.newRollback(retained), generator.newRollback(retained),
	)
}

// newSettingsChange tries values on both sides of the limits of each setting.
func (generator *generator) newSettingsChange() governance.Change {
	name := pickElement(generator, slices.Sorted(maps.Keys(generator.state.Membership.Settings.ListValues()))...)
	value := pickElement(generator, strings.Fields("-1 0 1e-13 9.1e-13 1e-12 0.0009 0.001 0.5 0.99999 1 2 3 16 17 60 "+
		"1000 1001 1e6 1000001 1000000000 1000000001 1e12 2e12 1s 1ms")...)
	return governance.Change{Kind: "set_settings", Settings: pickElement(generator,
		map[string]string{name: value}, map[string]string{name: value}, map[string]string{name: value},
		map[string]string{pickElement(generator, "unknown", "min_neighbor_hospitals", "noise_ratio"): "2"},
		map[string]string{"server_optimizer": pickElement(generator, "", "fedavg", "fedavgm", "fedadam")},
		map[string]string{"metrics": pickElement(generator, "", "loss:5:0", "accuracy:0:1", "loss:1:1")},
	)}
}

func (generator *generator) newRollback(target protocol.RetainedModel) governance.Change {
	change := governance.NewRollbackChange(target.GetReference(), nil, target.Optimizer)
	change.Round += generator.Uint64N(11) / 10
	manifest, _ := model.NewFlatModel(1 + generator.IntN(3))
	if wire.HashBytes(wire.Encode(manifest)) == target.Manifest {
		change.Manifest = manifest
	}
	return change
}
