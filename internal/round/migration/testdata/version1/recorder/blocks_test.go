// Package recorder writes the fixtures of package migration. It compiles only in a checkout of version 1; see
// ../../record.sh.
package recorder

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/escrow"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

var (
	outputDirectory = flag.String("output", "", "directory of the fixtures")
	chainCount      = flag.Int("chains", 8, "number of random chains")
)

func writeFixture(t *testing.T, name string, value any) {
	var buffer bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestCompression)
	_, err := writer.Write(wire.Encode(value))
	err = errors.Join(err, writer.Close(), os.WriteFile(filepath.Join(*outputDirectory, name), buffer.Bytes(), 0o644))
	if err != nil {
		t.Fatal(err)
	}
}

type chain struct {
	Charter membership.Charter
	Blocks  []protocol.FinalizedBlock
	Roots   []wire.Digest
}

// generator executes random payloads that pass the checks of version 1, apart from those of signatures.
type generator struct {
	*rand.Rand
	chain
	state *round.State
}

func TestRecordBlocks(t *testing.T) {
	var chains []chain
	for seed := range *chainCount {
		generator := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
		roundCount := 30
		if seed%4 == 0 {
			// Only a large roster has a graph in which some pairs of workstations are not neighbors.
			generator.foundLedger(13, 9)
			roundCount = 8
		} else {
			generator.foundLedger(4+seed%3, 2)
		}
		for range roundCount {
			generator.runRound()
		}
		chains = append(chains, generator.chain)
	}
	writeFixture(t, "blocks.cbor.gz", chains)
}

func newKey(index int) identity.PublicKey {
	return identity.PublicKey{0: 9, 1: byte(index / 2), 2: byte(index >> 9), 20: byte(index)}
}

func newShareKey(index int) escrow.PublicShareKey {
	return escrow.DeriveShareKey([32]byte{byte(index % 3)}).GetPublicKey()
}

func formatName(role string, index int) string { return fmt.Sprintf(`%s "é\%d`, role, index) }

func pickElement[T any](generator *generator, elements ...T) T {
	return elements[generator.IntN(len(elements))]
}

func (generator *generator) foundLedger(hospitalCount, workstationCount int) {
	manifest, _ := model.NewFlatModel(3)
	members := membership.Membership{Settings: membership.GetDefaultSettings(), Manifest: *manifest}
	members.Settings.MinSurvivorFraction = 0.1
	for index := range hospitalCount {
		name := formatName("hospital", index)
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name: name, Address: fmt.Sprint("host:", index), Key: newKey(2 * index), ShareKey: newShareKey(index),
			Quota: workstationCount + 2,
		})
		for range workstationCount + generator.IntN(3) {
			id := len(members.Workstations)
			members.Workstations = append(members.Workstations, membership.Workstation{
				Name: formatName("workstation", id), Hospital: name, Key: newKey(36 + id), MaxSampleCount: 100,
			})
		}
	}
	generator.Charter = membership.Charter{Version: 1, Name: "random", Membership: members}
	snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: generator.Charter})
	generator.state, _ = round.Open(snapshot)
}

func (generator *generator) runRound() {
	state := generator.state
	checkInRate := pickElement(generator, 0, 0.3, 0.9, 1, 1, 1)
	creditRate := pickElement(generator, 0.05, 0.15, 0.25, 0.9, 1)
	for generator.state == state {
		payloads := generator.listPhasePayloads(checkInRate, creditRate)
		for author := range state.Committee.Keys {
			if generator.IntN(5) > 0 {
				payloads = generator.appendAction(payloads, author)
			}
		}
		if generator.IntN(8) == 0 {
			accusation := protocol.Equivocation{Offender: uint16(generator.IntN(2)), View: 7, Evidence: []byte{1}}
			payloads = append(payloads, generator.newPayload(0, protocol.PayloadEquivocation, accusation))
		}
		for _, author := range generator.Perm(len(state.Committee.Keys))[generator.IntN(3):] {
			payloads = append(payloads, generator.newPhaseEnd(author))
		}
		block := protocol.FinalizedBlock{Height: state.Height + 1, Anchor: []byte{1}, Payloads: payloads}
		generator.Blocks = append(generator.Blocks, block)
		if _, next := state.ExecuteBlock(&block); next != nil {
			generator.state, _ = round.Open(next)
			generator.Roots = append(generator.Roots, generator.state.Frontier.GetRoot())
		}
	}
}

func (generator *generator) newPayload(author int, kind protocol.PayloadKind, body any) *protocol.Payload {
	domain := generator.state.Domain
	if generator.IntN(50) == 0 {
		domain.Round++
	}
	return &protocol.Payload{
		Epoch: domain.Epoch, Round: domain.Round, Author: uint16(author), Kind: kind, Body: wire.Encode(body),
	}
}

func (generator *generator) newPhaseEnd(author int) *protocol.Payload {
	notice := protocol.Notice{UnixMillis: max(0, generator.state.UnixMillis+generator.Int64N(5)-1)}
	switch generator.state.Phase {
	case protocol.PhaseCheckIn:
		return generator.newPayload(author, protocol.PayloadRosterNotice, notice)
	case protocol.PhaseSubmit:
		return generator.newPayload(author, protocol.PayloadDropoutNotice, notice)
	}
	vote := protocol.Result{Aggregate: wire.Digest{1}, Model: wire.Digest{byte(generator.state.Domain.Round)}}
	vote.IsModelApplied = author > 0
	return generator.newPayload(author, protocol.PayloadResult, vote)
}

func (generator *generator) listPhasePayloads(checkInRate, creditRate float64) (payloads []*protocol.Payload) {
	state := generator.state
	for hospital := range state.Committee.Keys {
		group := protocol.CheckInCertificate{Group: protocol.CheckInGroup{Hospital: uint16(hospital)}}
		manifest := protocol.BatchManifest{Commitment: protocol.BatchCommitment{Gateway: 1, Hospital: uint16(hospital)}}
		for id := range uint32(len(state.Membership.Workstations)) {
			if state.Directory.GetEligibleHospital(id) != hospital {
				continue
			}
			if generator.Float64() < checkInRate {
				commitments := append(make([]byte, 31), byte(hospital), 1)
				sampleCount := 1 + generator.Uint32N(2)
				checkIn := protocol.CheckIn{Workstation: id, SampleCount: sampleCount, Commitments: commitments}
				group.Group.CheckIns = append(group.Group.CheckIns, checkIn)
			}
			if state.CheckIns[id] != nil && generator.Float64() < creditRate {
				member := protocol.BatchMember{Workstation: id, UpdateDigest: wire.Digest{2}}
				manifest.Commitment.Members = append(manifest.Commitment.Members, member)
				countersignature := protocol.Countersignature{Fingerprint: []byte{3}, Signature: identity.Signature{4}}
				manifest.Countersignatures = append(manifest.Countersignatures, countersignature)
			}
		}
		for range state.Committee.GetQuorum() {
			acknowledgement := protocol.Acknowledgement{Accepted: []byte{255, 255}}
			group.Acknowledgements = append(group.Acknowledgements, acknowledgement)
		}
		group.Acknowledgements[0].Accepted[0] = pickElement[byte](generator, 255, 255, 254)
		switch {
		case state.Phase == protocol.PhaseCheckIn && len(group.Group.CheckIns) > 0:
			payloads = append(payloads, generator.newPayload(hospital, protocol.PayloadCheckIns, group))
		case state.Phase == protocol.PhaseSubmit && len(manifest.Countersignatures) > 0:
			batch := protocol.BatchCertificate{Manifest: manifest}
			payloads = append(payloads, generator.newPayload(hospital, protocol.PayloadBatch, batch))
		case state.Phase == protocol.PhaseRecovery && hospital == 0:
			payloads = append(payloads, generator.newPayload(hospital, protocol.PayloadRecovery, protocol.Recovery{}))
		}
	}
	return payloads
}

func (generator *generator) appendAction(payloads []*protocol.Payload, author int) []*protocol.Payload {
	session := generator.state.Governance
	id := uint64(1)
	if open := session.ListOpenProposals(); len(open) > 0 {
		id = open[generator.IntN(min(len(open), 2))].ID
	}
	name := formatName("workstation", generator.IntN(24))
	var action governance.Action
	switch generator.IntN(16) {
	case 0:
		action.Withdraw = id
	case 1:
		action.Revoke = []string{name}
	case 2:
		key := newKey(28 + generator.IntN(40))
		action.Enroll = []governance.Enrollment{{Name: name, Key: key, MaxSampleCount: 40 * generator.Uint32N(4)}}
	case 3:
		action.ShareKey = new(newShareKey(generator.IntN(3)))
	case 4, 5, 6:
		expiry := generator.state.UnixMillis + generator.Int64N(60)
		action.Propose = &governance.Motion{Change: generator.newChange(), ExpiresUnixMillis: expiry}
	default:
		action.Approve = id
	}
	if err := action.Validate(); err != nil {
		panic(err)
	}
	submission := governance.Submission{Index: session.GetActionCount(author) + generator.IntN(21)/20, Action: action}
	return append(payloads, generator.newPayload(author, protocol.PayloadGovernance, submission))
}

func (generator *generator) newChange() governance.Change {
	name := formatName("hospital", 2+generator.IntN(6))
	auditor := pickElement(generator, "first", "second", " invalid")
	address := pickElement(generator, "host:1", "other:1", "other:2", "other:3", "other:4", "invalid")
	key := newKey(26 + generator.IntN(12))
	shareKey := newShareKey(generator.IntN(3))
	quota := pickElement(generator, 1, 2, 3, 4, 20_000)
	manifest, file := model.NewFlatModel(1 + generator.IntN(3))
	setting := pickElement(generator,
		"min_neighbor_hospitals", "max_sample_count", "retained_rounds", "own_batch_budget", "grace_period", "unknown")
	settings := map[string]string{setting: pickElement(generator, "0", "2", "3", "60", "1s")}
	return pickElement(generator,
		governance.Change{
			Kind: "add_hospital", Name: name, Address: address, Key: key, ShareKey: shareKey, Quota: quota,
		},
		governance.Change{Kind: "replace_key", Name: name, Address: address, Key: key, ShareKey: shareKey},
		governance.Change{Kind: "remove_hospital", Name: name},
		governance.Change{
			Kind: pickElement[governance.Kind](generator, "suspend_hospital", "resume_hospital"), Name: name,
		},
		governance.Change{Kind: "set_address", Name: name, Address: address},
		governance.Change{Kind: "set_quota", Name: name, Quota: quota},
		governance.Change{Kind: "set_settings", Settings: settings},
		governance.Change{Kind: pickElement[governance.Kind](generator, "pause_training", "resume_training")},
		governance.Change{Kind: "resume_training"},
		governance.Change{Kind: "add_auditor", Name: auditor, Key: key},
		governance.Change{Kind: "remove_auditor", Name: auditor},
		governance.NewModelChange(manifest, file),
	)
}
