// Package ledgertest stands in for a ledger in tests of clients. It has no consensus, but its log, checkpoints and
// checks of check-ins and countersignatures use the real cryptography. The product never links it.
package ledgertest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/wire"
)

// MaxSampleCount is that of every enrollment.
const MaxSampleCount = 2000

// Ledger is the state that all validators share. Its methods are safe for concurrent use.
type Ledger struct {
	Genesis *membership.Genesis
	Model   []byte

	mutex         sync.Mutex
	changed       chan struct{}
	validatorKeys []*identity.PrivateKey
	hospitals     []membership.Hospital
	workstations  []membership.Workstation
	committee     *identity.Committee
	epochProofs   []auditlog.Proof
	log           *logstore.Log
	frontier      auditlog.Frontier
	checkpoint    string
	rounds        []*roundState
}

// roundState holds the entry indexes of a round, which are 0 until the entry exists.
type roundState struct {
	opening                             protocol.Opening
	roster                              []byte
	openIndex, rosterIndex, resultIndex int64
	checkIns                            map[uint32]*protocol.CheckIn
	receiptIndexes                      map[uint32]int64
	updates                             map[uint32][]uint32
}

// DeriveSeed returns the key seed of a workstation or hospital name.
func DeriveSeed(name string) [32]byte { return wire.HashBytes([]byte(name)) }

// DeriveKey returns the key of a workstation or hospital name.
func DeriveKey(name string) *identity.PrivateKey { return identity.NewKeyFromSeed(DeriveSeed(name)) }

// FormatHospital returns the name of the hospital at index.
func FormatHospital(index int) string { return "hospital-" + strconv.Itoa(index) }

// FormatWorkstation returns the name of the workstation with id.
func FormatWorkstation(id int) string { return "workstation-" + strconv.Itoa(id) }

// New returns a ledger in the check-in phase of round 1. Workstation i belongs to hospital i mod hospitalCount.
func New(hospitalCount, workstationCount, parameterCount int) *Ledger {
	manifest, file := model.NewFlatModel(parameterCount)
	ledger := &Ledger{Model: file, changed: make(chan struct{}), log: logstore.New(memorystore.New())}
	members := membership.Membership{Study: membership.NewStudy(manifest)}
	for index := range hospitalCount {
		name := FormatHospital(index)
		ledger.validatorKeys = append(ledger.validatorKeys, DeriveKey(name))
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name: name, Address: "127.0.0.1:0", Key: ledger.validatorKeys[index].GetPublicKey(),
			ShareKey: escrow.DeriveShareKey(DeriveSeed(name)).GetPublicKey(), Quota: workstationCount,
		})
	}
	for id := range workstationCount {
		name := FormatWorkstation(id)
		members.Workstations = append(members.Workstations, membership.Workstation{
			Name:           name,
			Hospital:       FormatHospital(id % hospitalCount),
			Key:            DeriveKey(name).GetPublicKey(),
			MaxSampleCount: MaxSampleCount,
		})
	}
	charter := membership.Charter{
		Version: membership.GenesisVersion, Name: "test", Model: wire.HashBytes(file), Membership: members,
	}
	ledger.Genesis = &membership.Genesis{Charter: charter, Signatures: map[string]identity.Signature{}}
	for index, key := range ledger.validatorKeys {
		ledger.Genesis.Signatures[FormatHospital(index)] = charter.Sign(key)
	}
	ledger.hospitals, ledger.committee = members.Hospitals, charter.GetCommittee()
	ledger.workstations = slices.Clone(members.Workstations)
	ledger.appendEntry(auditlog.Genesis{
		Header:  auditlog.Header{Type: auditlog.TypeGenesis},
		Version: auditlog.EntryVersion,
		Ledger:  ledger.committee.Ledger,
	})
	ledger.openRound(ledger.committee)
	return ledger
}

// appendEntry certifies entry, wakes all waiting requests and returns its index.
func (ledger *Ledger) appendEntry(entry any) int64 {
	data := auditlog.FormatEntry(entry)
	ledger.log.Append(ledger.frontier, [][]byte{data})
	ledger.frontier.Append(data)
	head := auditlog.Head{
		Ledger: ledger.committee.Ledger,
		Epoch:  ledger.committee.Epoch,
		Size:   ledger.frontier.Size,
		Root:   ledger.frontier.GetRoot(),
	}
	var attestations []identity.Attestation
	for index, key := range ledger.validatorKeys[:ledger.committee.GetQuorum()] {
		attestations = append(attestations, identity.Attestation{
			Signer: identity.ValidatorIndex(index), Signature: head.Sign(key),
		})
	}
	ledger.checkpoint = head.FormatCheckpoint(ledger.committee, attestations)
	close(ledger.changed)
	ledger.changed = make(chan struct{})
	return head.Size - 1
}

// CopyEntries appends the further entries of source, whose log extends that of ledger, without executing them.
func (ledger *Ledger) CopyEntries(source *Ledger) {
	for _, entry := range source.log.ReadEntries(ledger.frontier.Size, source.frontier.Size) {
		ledger.appendEntry(json.RawMessage(entry))
	}
}

func (ledger *Ledger) proveEntry(index int64) *auditlog.Proof {
	proof, err := ledger.log.Prove(index, ledger.checkpoint)
	if err != nil {
		panic(err)
	}
	return proof
}

func (ledger *Ledger) openRound(committee *identity.Committee) {
	number := uint64(len(ledger.rounds) + 1)
	round := &roundState{
		opening: protocol.Opening{
			Domain:    committee.GetDomain(number),
			Hospitals: ledger.hospitals,
			Settings:  ledger.Genesis.Membership.Settings,
			Manifest:  ledger.Genesis.Membership.Manifest,
			Model:     ledger.Genesis.Model,
		},
		checkIns: map[uint32]*protocol.CheckIn{}, receiptIndexes: map[uint32]int64{}, updates: map[uint32][]uint32{},
	}
	round.opening.EnrollmentDigests = membership.ComputeEnrollmentDigests(ledger.hospitals, ledger.workstations)
	ledger.rounds = append(ledger.rounds, round)
	round.openIndex = ledger.appendEntry(auditlog.RoundOpen{
		Header: round.makeHeader(auditlog.TypeRoundOpen), Epoch: committee.Epoch,
		OpeningDigest: wire.HashBytes(wire.Encode(round.opening)), ModelDigest: round.opening.Model,
	})
}

func (round *roundState) makeHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: round.opening.Domain.Round}
}

func (ledger *Ledger) getCurrentRound() *roundState { return ledger.rounds[len(ledger.rounds)-1] }

// SealRoster certifies the roster of the current round after the optional edits.
func (ledger *Ledger) SealRoster(edits ...func(*protocol.Roster)) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	round := ledger.getCurrentRound()
	roster := protocol.Roster{Domain: round.opening.Domain, WeightCap: MaxSampleCount}
	for id, checkIn := range round.checkIns {
		hospital := uint16(int(id) % len(ledger.hospitals))
		roster.Members = append(roster.Members, mask.Member{
			Workstation:   id,
			Hospital:      identity.HospitalIndex(hospital),
			MaskPublicKey: checkIn.Commitments.GetMaskPublicKey(),
		})
		roster.TotalWeight += uint64(checkIn.SampleCount)
	}
	slices.SortFunc(roster.Members, func(left, right mask.Member) int {
		return cmp.Compare(left.Workstation, right.Workstation)
	})
	scheme := round.opening.GetScheme()
	roster.MaskLayerCount = scheme.MaskLayerCount
	for _, member := range roster.Members {
		roster.LayerKeys = append(roster.LayerKeys, round.checkIns[member.Workstation].GetLayerKeys(scheme)...)
	}
	for _, edit := range edits {
		edit(&roster)
	}
	round.roster = wire.Encode(roster)
	round.rosterIndex = ledger.appendEntry(auditlog.Roster{
		Header: round.makeHeader(auditlog.TypeRoster), RosterDigest: wire.HashBytes(round.roster),
		OpeningDigest: wire.HashBytes(wire.Encode(round.opening)), WorkstationCount: len(roster.Members),
		SampleCount: roster.TotalWeight, WeightCap: roster.WeightCap, TotalWeight: roster.TotalWeight,
	})
}

// EndRound ends the current round with outcome and opens the next, with the same model.
func (ledger *Ledger) EndRound(outcome string) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.appendResult(outcome)
	ledger.openRound(ledger.committee)
}

func (ledger *Ledger) appendResult(outcome string) {
	round := ledger.getCurrentRound()
	result := auditlog.RoundResult{
		Header:            round.makeHeader(auditlog.TypeRoundResult),
		Outcome:           outcome,
		ContributionCount: len(round.updates),
		ModelDigest:       round.opening.Model,
	}
	if outcome == auditlog.OutcomeAborted {
		result.AbortReason = "too few survivors"
	}
	round.resultIndex = ledger.appendEntry(result)
}

// EndEpoch publishes the current round and opens the next in an epoch in which every validator has a new key.
func (ledger *Ledger) EndEpoch() { ledger.ReplaceKeysFrom(0) }

// SetAddress moves the hospital at index, from the next round on.
func (ledger *Ledger) SetAddress(index int, address string) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.hospitals = slices.Clone(ledger.hospitals)
	ledger.hospitals[index].Address = address
}

// ReplaceKeysFrom is EndEpoch, except that the validators before firstIndex keep their keys.
func (ledger *Ledger) ReplaceKeysFrom(firstIndex int) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.appendResult(auditlog.OutcomePublished)
	entry := auditlog.Epoch{
		Header: ledger.getCurrentRound().makeHeader(auditlog.TypeEpoch), Epoch: ledger.committee.Epoch + 1,
	}
	ledger.hospitals = slices.Clone(ledger.hospitals)
	keys := slices.Clone(ledger.validatorKeys)
	for index := range ledger.hospitals {
		hospital := &ledger.hospitals[index]
		if index >= firstIndex {
			keys[index] = DeriveKey(fmt.Sprintf("%s in epoch %d", hospital.Name, entry.Epoch))
		}
		hospital.Key = keys[index].GetPublicKey()
		entry.Validators = append(entry.Validators, auditlog.EpochValidator{
			Hospital: hospital.Name, Address: hospital.Address, Key: hospital.Key,
		})
	}
	index := ledger.appendEntry(entry)
	next := membership.NewCommittee(ledger.committee.Ledger, entry.Epoch, ledger.hospitals)
	ledger.openRound(next)
	ledger.epochProofs = append(ledger.epochProofs, *ledger.proveEntry(index))
	ledger.committee, ledger.validatorKeys = next, keys
}

// GetMaskedUpdate returns the credited update of workstation id in round, or nil.
func (ledger *Ledger) GetMaskedUpdate(round uint64, id uint32) []uint32 {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.rounds[round-1].updates[id]
}
