// Package recorder writes the fixtures of package migration. It compiles only in a checkout of version 2; see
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
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

var (
	outputDirectory = flag.String("output", "", "directory of the fixtures")
	chainCount      = flag.Int("chains", 12, "number of random chains")
)

// timeStepMillis lets a chain span more hours than the retention of hourly models.
const timeStepMillis = 40 * 60 * 1000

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

// generator executes random payloads that pass the checks of version 2, apart from those of signatures.
type generator struct {
	*rand.Rand
	chain
	state *round.State
	// actionRate is the probability of each hospital's action in a block, and lieRate that of a false answer or edge.
	actionRate, lieRate float64
	// silentCount workstations never answer an investigation.
	silentCount int
	// batches holds the digest of each batch of the round, by gateway and hospital.
	batches map[[2]int][]wire.Digest
}

func TestRecordBlocks(t *testing.T) {
	var chains []chain
	version1Chains := readVersion1Chains(t)
	for seed := range *chainCount {
		generator := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
		generator.actionRate = []float64{0.8, 0.05, 0.8}[seed%3]
		generator.lieRate = pickElement(generator, 0, 0.003, 0.02)
		generator.silentCount = pickElement(generator, 0, 1, 2)
		roundCount := 30
		if seed%12 == 0 {
			// Only a large roster has a graph in which some pairs of workstations are not neighbors.
			generator.foundLedger(13, 9)
			roundCount = 4
		} else if seed%6 == 5 {
			generator.upgradeLedger(pickElement(generator, version1Chains[1:4]...))
		} else {
			generator.foundLedger(4+seed%5%3, 3)
		}
		for range roundCount {
			generator.runRound()
		}
		chains = append(chains, generator.chain)
	}
	writeFixture(t, "blocks.cbor.gz", chains)
}

// upgradeLedger executes a prefix of a chain of version 1, and then the block that upgrades it.
func (generator *generator) upgradeLedger(earlier chain) {
	generator.Charter = earlier.Charter
	generator.openFirstRound()
	for _, block := range earlier.Blocks[:generator.IntN(len(earlier.Blocks))] {
		generator.executeBlock(block.Payloads)
	}
	generator.executeBlock([]*protocol.Payload{generator.newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{})})
}

func (generator *generator) executeBlock(payloads []*protocol.Payload) {
	block := protocol.FinalizedBlock{Height: generator.state.Height + 1, Anchor: []byte{1}, Payloads: payloads}
	generator.Blocks = append(generator.Blocks, block)
	if _, next := generator.state.ExecuteBlock(&block); next != nil {
		generator.state, _ = round.Open(next)
		generator.Roots = append(generator.Roots, generator.state.Frontier.GetRoot())
	}
}

func readVersion1Chains(t *testing.T) []chain {
	data, err := exec.Command("gzip", "-dc", filepath.Join(*outputDirectory, "../version1/blocks.cbor.gz")).Output()
	if err != nil {
		t.Fatal(err)
	}
	return *nodetest.Decode[[]chain](data)
}

func newPrivateKey(index int) *identity.PrivateKey {
	return identity.NewKeyFromSeed([32]byte{byte(index), byte(index >> 8)})
}

func newKey(index int) identity.PublicKey { return newPrivateKey(index).GetPublicKey() }

func newShareKey(index int) escrow.PublicShareKey {
	return escrow.DeriveShareKey([32]byte{byte(index % 3)}).GetPublicKey()
}

func formatName(role string, index int) string { return fmt.Sprintf(`%s "é\u00e9\%d`, role, index) }

func pickElement[T any](generator *generator, elements ...T) T {
	return elements[generator.IntN(len(elements))]
}

func (generator *generator) foundLedger(hospitalCount, workstationCount int) {
	manifest, _ := model.NewFlatModel(3)
	members := membership.Membership{Settings: membership.GetDefaultSettings(), Manifest: *manifest}
	members.Settings.MinSurvivorFraction = pickElement(generator, 0.1, 0.1, 0.4)
	members.Settings.InvestigationInterval = pickElement(generator, 0, 1, 2)
	members.Settings.RetainedRounds = pickElement(generator, 2, 16)
	members.Settings.Metrics = pickElement(generator, "", "accuracy:0:1,loss:5:0")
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
	generator.Charter = membership.Charter{Version: 2, Name: "random", Membership: members}
	generator.openFirstRound()
}

func (generator *generator) openFirstRound() {
	snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: generator.Charter})
	generator.state, _ = round.Open(snapshot)
}

func (generator *generator) runRound() {
	state := generator.state
	checkInRate := pickElement(generator, 0, 0.3, 0.9, 1, 1, 1)
	creditRate := pickElement(generator, 0.15, 0.5, 0.9, 1, 1)
	answerRate := pickElement(generator, 0, 0.3, 0.9)
	generator.batches = map[[2]int][]wire.Digest{}
	voteSeed := generator.Uint64()
	for generator.state == state {
		payloads := generator.listPhasePayloads(checkInRate, creditRate)
		payloads = append(payloads, generator.listAnswerPayloads(answerRate)...)
		for author := range state.Committee.Keys {
			if generator.Float64() < generator.actionRate {
				payloads = generator.appendAction(payloads, author)
			}
		}
		if generator.IntN(8) == 0 {
			accusation := protocol.Equivocation{View: 7, Evidence: []byte{1}}
			accusation.Offender = identity.ValidatorIndex(generator.IntN(2))
			payloads = append(payloads, generator.newPayload(0, protocol.PayloadEquivocation, accusation))
		}
		for _, author := range generator.Perm(len(state.Committee.Keys))[generator.IntN(3):] {
			payloads = append(payloads, generator.newPhaseEnd(author, voteSeed))
		}
		generator.executeBlock(payloads)
	}
}

func (generator *generator) newPayload(author int, kind protocol.PayloadKind, body any) *protocol.Payload {
	domain := generator.state.Domain
	if generator.IntN(50) == 0 {
		domain.Round++
	}
	return &protocol.Payload{
		Epoch: domain.Epoch, Round: domain.Round, Author: identity.ValidatorIndex(author),
		Kind: kind, Body: wire.Encode(body),
	}
}

func (generator *generator) newPhaseEnd(author int, voteSeed uint64) *protocol.Payload {
	state := generator.state
	notice := protocol.Notice{
		UnixMillis: max(0, state.UnixMillis+(generator.Int64N(5)-1)*timeStepMillis),
		NormLevel:  pickElement[model.NormLevel](generator, 0, 40, 41, 38+model.NormLevel(voteSeed%8)),
	}
	switch {
	case len(state.CheckIns) == 0 && voteSeed%2 == 0:
		return generator.newPayload(author, protocol.PayloadIdleNotice, notice)
	case state.Phase == protocol.PhaseCheckIn:
		return generator.newPayload(author, protocol.PayloadRosterNotice, notice)
	case state.Phase == protocol.PhaseSubmit:
		return generator.newPayload(author, protocol.PayloadDropoutNotice, notice)
	case voteSeed%9 == 0:
		return generator.newPayload(author, protocol.PayloadFailureNotice, notice)
	case author == 0:
		voteSeed++
	}
	return generator.newPayload(author, protocol.PayloadResult, newVote(state, rand.New(rand.NewPCG(voteSeed, 0))))
}

func newVote(state *round.State, random *rand.Rand) protocol.Result {
	closure := state.GetClosure()
	vote := protocol.Result{
		Aggregate: wire.Digest{1}, Model: wire.Digest{byte(random.IntN(8))}, Seed: wire.Digest{byte(random.Int())},
		IsModelApplied: random.IntN(6) > 0, AggregateNorm: closure.Budget - 2 + random.Uint64N(4),
		OptimizerState: wire.Digest{byte(random.IntN(3))},
	}
	voteCount := float64(closure.Weight.SampleCount<<14) / float64(closure.Weight.TotalSampleCount)
	for index := range state.Membership.Settings.ListMetrics() {
		forCount := int32(voteCount * random.Float64())
		vote.MetricSums[index] = model.MetricTallies{
			Score:    model.Tally{For: forCount, Against: int32(voteCount) - forCount + random.Int32N(14)},
			Coverage: model.Tally{For: int32(voteCount * (0.5 + 0.51*random.Float64()))},
		}
	}
	if closure.FindTrigger(&vote) != "" {
		// A true answer has the sketch {1}.
		sketches := make([]sketch.Sketch, len(state.Committee.Keys))
		for position, member := range state.Roster.Members {
			if closure.IsCredited[position] {
				sketches[member.Hospital][0]++
			}
		}
		vote.HospitalSketches = protocol.NewSketchList(sketches)
	}
	return vote
}

func (generator *generator) listPhasePayloads(checkInRate, creditRate float64) (payloads []*protocol.Payload) {
	for hospital := range generator.state.Committee.Keys {
		switch generator.state.Phase {
		case protocol.PhaseCheckIn:
			if group := generator.newGroup(hospital, checkInRate); len(group.Group.CheckIns) > 0 {
				payloads = append(payloads, generator.newPayload(hospital, protocol.PayloadCheckIns, group))
			}
		case protocol.PhaseSubmit:
			for part := range uint32(3) {
				if batch := generator.newBatch(hospital, part, creditRate); batch != nil {
					payloads = append(payloads, generator.newPayload(hospital, protocol.PayloadBatch, batch))
				}
			}
		default:
			return append(payloads, generator.newPayload(hospital, protocol.PayloadRecovery, protocol.Recovery{}))
		}
	}
	generator.Shuffle(len(payloads), reflect.Swapper(payloads))
	return payloads
}

func (generator *generator) newGroup(hospital int, checkInRate float64) (certificate protocol.CheckInCertificate) {
	state := generator.state
	certificate.Group.Hospital = identity.HospitalIndex(hospital)
	for id := range uint32(len(state.Membership.Workstations)) {
		if state.Directory.GetEligibleHospital(id) == hospital && generator.Float64() < checkInRate {
			certificate.Group.CheckIns = append(certificate.Group.CheckIns, protocol.CheckIn{
				Workstation: id, SampleCount: pickElement[uint32](generator, 1, 2, 9, 100),
				Commitments: append(make([]byte, 31), byte(hospital), 1),
			})
		}
	}
	acknowledgement := protocol.Acknowledgement{Accepted: []byte{255, 255}}
	certificate.Acknowledgements = slices.Repeat([]protocol.Acknowledgement{acknowledgement}, state.Committee.GetQuorum())
	certificate.Acknowledgements[0].Accepted = []byte{pickElement[byte](generator, 255, 255, 254), 255}
	return certificate
}

// newBatch returns a batch from a third of the workstations of hospital, or nil. Its parent is any earlier batch.
func (generator *generator) newBatch(hospital int, part uint32, creditRate float64) *protocol.BatchCertificate {
	gateway := pickElement(generator, hospital, hospital, 256+hospital, 1)
	key := [2]int{gateway, hospital}
	var manifest protocol.BatchManifest
	commitment := &manifest.Commitment
	commitment.Gateway = identity.GatewayIndex(gateway)
	commitment.Hospital = identity.HospitalIndex(hospital)
	if earlier := generator.batches[key]; len(earlier) > 0 && generator.IntN(10) > 0 {
		commitment.Parent = pickElement(generator, earlier[len(earlier)-1], pickElement(generator, earlier...))
		manifest.CumulativeFingerprint = []byte{5}
	}
	for _, member := range generator.state.Roster.Members {
		if int(member.Hospital) == hospital && member.Workstation%3 == part && generator.Float64() < creditRate {
			commitment.Members = append(commitment.Members,
				protocol.BatchMember{Workstation: member.Workstation, UpdateDigest: wire.Digest{byte(part)}})
			manifest.Countersignatures = append(manifest.Countersignatures,
				protocol.Countersignature{Fingerprint: []byte{3}, Signature: identity.Signature{4}})
		}
	}
	if len(commitment.Members) == 0 {
		return nil
	}
	generator.batches[key] = append(generator.batches[key], manifest.ComputeDigest(generator.state.Domain))
	return &protocol.BatchCertificate{Manifest: manifest}
}
