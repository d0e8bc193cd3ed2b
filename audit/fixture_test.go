package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

const testSampleCount = 100

var testStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error, expectedText string) {
	t.Helper()
	if err == nil || expected != nil && !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected %v with %q", err, expected, expectedText)
	}
}

func deriveKey(name string) *identity.PrivateKey {
	return identity.NewKeyFromSeed(wire.HashBytes([]byte(name)))
}

func getHospitalName(index int) string    { return fmt.Sprint("hospital-", index) }
func getWorkstationName(index int) string { return fmt.Sprint("workstation-", index) }

// newTestGenesis founds 4 hospitals. Workstation i belongs to hospital i%4, and each key derives from its owner's name.
func newTestGenesis(workstationCount int) *Genesis {
	genesis := &membership.Genesis{}
	members := &genesis.Membership
	for index := range 4 {
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name: getHospitalName(index), Key: deriveKey(getHospitalName(index)).GetPublicKey(),
		})
	}
	for index := range workstationCount {
		name := getWorkstationName(index)
		members.Workstations = append(members.Workstations, membership.Workstation{
			Name:           name,
			Hospital:       getHospitalName(index % 4),
			Key:            deriveKey(name).GetPublicKey(),
			MaxSampleCount: testSampleCount,
		})
	}
	return &Genesis{parsed: genesis}
}

// testLog writes what validators would, and holds their keys, so it can also sign a log that breaks the rules.
// The tests of the audit commands check the same code against the log of real validators.
type testLog struct {
	genesis *Genesis
	entries [][]byte
	epochs  []auditlog.Proof
	domain  wire.Domain
	// signers names the validators that sign checkpoints, in signerEpoch.
	signers     []string
	signerEpoch uint64
	creditCount int
}

func newTestLog(genesis *Genesis) *testLog {
	_, entry := round.NewGenesisSnapshot(genesis.parsed)
	log := &testLog{
		genesis: genesis, entries: [][]byte{entry}, domain: genesis.parsed.GetCommittee().GetDomain(0), signerEpoch: 1,
	}
	for _, hospital := range genesis.parsed.Membership.Hospitals {
		log.signers = append(log.signers, hospital.Name)
	}
	return log.openRound()
}

func (log *testLog) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: log.domain.Round}
}

func (log *testLog) appendEntry(entry any) *testLog {
	log.entries = append(log.entries, auditlog.FormatEntry(entry))
	return log
}

func (log *testLog) openRound() *testLog {
	log.domain.Round++
	log.creditCount = 0
	return log.appendEntry(auditlog.RoundOpen{Header: log.newHeader(auditlog.TypeRoundOpen), Epoch: log.domain.Epoch})
}

func (log *testLog) newContribution(workstation, hospital string, key *identity.PrivateKey) auditlog.Contribution {
	digest := wire.HashBytes([]byte(workstation))
	return auditlog.Contribution{
		Header:       log.newHeader(auditlog.TypeContribution),
		Workstation:  workstation,
		Hospital:     hospital,
		SampleCount:  testSampleCount,
		UpdateDigest: digest,
		BatchBinding: digest,
		Signature:    key.Sign(protocol.ComputeContributionDigest(log.domain, testSampleCount, digest, digest)),
	}
}

func (log *testLog) getRosterSize() int { return len(log.genesis.parsed.Membership.Workstations) }

// sealRoster also credits the founding workstations at indexes.
func (log *testLog) sealRoster(indexes ...int) *testLog {
	log.appendEntry(auditlog.Roster{Header: log.newHeader(auditlog.TypeRoster), WorkstationCount: log.getRosterSize()})
	for _, index := range indexes {
		log.creditWorkstation(getWorkstationName(index), getHospitalName(index%4), getWorkstationName(index))
	}
	return log
}

func (log *testLog) creditWorkstation(workstation, hospital, keyName string) *testLog {
	log.creditCount++
	return log.appendEntry(log.newContribution(workstation, hospital, deriveKey(keyName)))
}

// endRound ends round N after N hours.
func (log *testLog) endRound(outcome string) *testLog {
	return log.appendEntry(auditlog.RoundResult{
		Header:            log.newHeader(auditlog.TypeRoundResult),
		Outcome:           outcome,
		Time:              testStartTime.Add(time.Duration(log.domain.Round) * time.Hour),
		ContributionCount: log.creditCount,
		DropoutCount:      log.getRosterSize() - log.creditCount,
		SampleCount:       uint64(log.creditCount) * testSampleCount,
	})
}

func (log *testLog) publishRound(indexes ...int) *testLog {
	return log.sealRoster(indexes...).endRound(auditlog.OutcomePublished).openRound()
}

func (log *testLog) changeWorkstation(workstation, hospital, keyName string, isRevoked bool) *testLog {
	return log.appendEntry(auditlog.Workstation{
		Header: log.newHeader(auditlog.TypeWorkstation), Workstation: workstation, Hospital: hospital,
		Key: deriveKey(keyName).GetPublicKey(), MaxSampleCount: testSampleCount, IsRevoked: isRevoked,
	})
}

// startEpoch follows endRound, and opens the next round with validators.
func (log *testLog) startEpoch(validators ...string) *testLog {
	log.domain.Epoch++
	entry := auditlog.Epoch{Header: log.newHeader(auditlog.TypeEpoch), Epoch: log.domain.Epoch}
	for _, name := range validators {
		validator := auditlog.EpochValidator{Hospital: name, Key: deriveKey(name).GetPublicKey()}
		if index := membership.FindHospital(log.genesis.parsed.Membership.Hospitals, name); index >= 0 {
			validator.Address = log.genesis.parsed.Membership.Hospitals[index].Address
		}
		entry.Validators = append(entry.Validators, validator)
	}
	index := int64(len(log.entries))
	log.appendEntry(entry).openRound().proveEpoch(index)
	log.signers, log.signerEpoch = validators, log.domain.Epoch
	return log
}

// proveEpoch lets the signers certify the epoch entry at index.
func (log *testLog) proveEpoch(index int64) {
	var frontier auditlog.Frontier
	var stored []tlog.Hash
	for _, line := range log.entries {
		stored = append(stored, frontier.AppendAndListHashes(line)...)
	}
	path, _ := tlog.ProveRecord(frontier.Size, index,
		tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
			for _, index := range indexes {
				hashes = append(hashes, stored[index])
			}
			return hashes, nil
		}))
	log.epochs = append(log.epochs, *auditlog.NewProof(log.entries[index], index, path, log.signCheckpoint()))
}

func (log *testLog) signCheckpoint() string {
	var frontier auditlog.Frontier
	for _, line := range log.entries {
		frontier.Append(line)
	}
	return log.signFrontier(&frontier)
}

func (log *testLog) signFrontier(frontier *auditlog.Frontier) string {
	head := auditlog.Head{
		Ledger: log.domain.Ledger, Epoch: log.signerEpoch, Size: frontier.Size, Root: frontier.GetRoot(),
	}
	committee := &identity.Committee{}
	var attestations []identity.Attestation
	for index, name := range log.signers {
		committee.Keys = append(committee.Keys, deriveKey(name).GetPublicKey())
		attestations = append(attestations, identity.Attestation{
			Signer: identity.ValidatorIndex(index), Signature: head.Sign(deriveKey(name)),
		})
	}
	return head.FormatCheckpoint(committee, attestations)
}

func joinLines(lines [][]byte) []byte {
	return append(bytes.Join(lines, []byte("\n")), '\n')
}

func writeTestFile(t testing.TB, directory, name string, data []byte) {
	t.Helper()
	requireSuccess(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
}

// writeDirectory returns a new directory with the signed log.
func (log *testLog) writeDirectory(t testing.TB) string {
	directory := t.TempDir()
	writeTestFile(t, directory, entriesFileName, joinLines(log.entries))
	writeTestFile(t, directory, checkpointFileName, []byte(log.signCheckpoint()))
	var epochs bytes.Buffer
	for _, proof := range log.epochs {
		requireSuccess(t, json.NewEncoder(&epochs).Encode(proof))
	}
	if epochs.Len() > 0 {
		writeTestFile(t, directory, epochsFileName, epochs.Bytes())
	}
	return directory
}

func (log *testLog) cloneLog() *testLog {
	clone := *log
	clone.entries, clone.epochs = slices.Clone(log.entries), slices.Clone(log.epochs)
	return &clone
}

var laterValidators = []string{"hospital-1", "hospital-2", "hospital-3", "=new,site", "hospital-0-new-key"}

// newGovernedLog returns 3 ended rounds. Round 2 aborts. After it a hospital with one workstation joins, a validator
// and workstation-0 get new keys, and workstation-1 is revoked. Round 4 is in progress.
func newGovernedLog(genesis *Genesis) *testLog {
	log := newTestLog(genesis).publishRound(0, 1, 2, 4).sealRoster(0, 1)
	log.appendEntry(map[string]any{"type": "future_type", "round": 2, "workstation": []int{1}}).
		endRound(auditlog.OutcomeAborted)
	log.appendEntry(auditlog.Decision{
		Header: log.newHeader(auditlog.TypeDecision), Outcome: auditlog.OutcomeApplied, Approvers: log.signers[:3],
	})
	log.appendEntry(auditlog.Hospital{Header: log.newHeader(auditlog.TypeHospital), Hospital: "=new,site"})
	log.changeWorkstation("joiner", "=new,site", "joiner", false)
	log.changeWorkstation("workstation-0", "hospital-0", "replacement", false)
	log.changeWorkstation("workstation-1", "hospital-1", "workstation-1", true)
	log.startEpoch(laterValidators...).sealRoster(2)
	log.creditWorkstation("workstation-0", "hospital-0", "replacement").creditWorkstation("joiner",
		"=new,site", "joiner")
	return log.endRound(auditlog.OutcomePublished).openRound().sealRoster(3)
}
