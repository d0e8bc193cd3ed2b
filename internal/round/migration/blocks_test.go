package migration_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// readFixture decodes a file that testdata/record.sh wrote.
func readFixture[T any](version int, name string) *T {
	path := fmt.Sprintf("testdata/version%d/%s", version, name)
	reader := requireValue(gzip.NewReader(bytes.NewReader(requireValue(os.ReadFile(path)))))
	return requireValue(wire.Decode[T](requireValue(io.ReadAll(reader))))
}

// chain holds random blocks, and the root of the log that a release had after each later round_open entry.
type chain struct {
	Charter membership.Charter
	Blocks  []protocol.FinalizedBlock
	Roots   []wire.Digest
}

func (chain *chain) openFirstRound() *round.State {
	snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: chain.Charter})
	state, _ := round.Open(snapshot)
	return state
}

func readAllChains() (chains []chain) {
	for version := 1; version < round.SnapshotVersion; version++ {
		chains = append(chains, *readFixture[[]chain](version, "blocks.cbor.gz")...)
	}
	return chains
}

// A failure means that a change to a type or function that an earlier protocol shares has broken stored ledgers.
func TestRecordedBlocksGiveTheirLog(t *testing.T) {
	for index, chain := range readAllChains() {
		t.Run(fmt.Sprint("chain=", index), func(t *testing.T) {
			t.Parallel()
			chain.checkRoots(t)
		})
	}
}

func (chain *chain) checkRoots(t *testing.T) {
	state := chain.openFirstRound()
	roots := chain.Roots
	for _, block := range chain.Blocks {
		entries, next := state.ExecuteBlock(&block)
		if next == nil {
			continue
		}
		state, _ = round.Open(next)
		if actual := state.Frontier.GetRoot(); actual != roots[0] {
			t.Fatalf("the chain opens round %d with root %v, expected %v; the last block appended\n%s",
				state.Domain.Round, actual, roots[0], bytes.Join(entries, []byte("\n")))
		}
		roots = roots[1:]
	}
	if len(roots) > 0 {
		t.Fatalf("the chain ends %d rounds early", len(roots))
	}
}

func TestUpgradeEndsInvestigationsAndKeepsSuspensions(t *testing.T) {
	convictionCount := 0
	for _, chain := range *readFixture[[]chain](2, "blocks.cbor.gz") {
		state := chain.openFirstRound()
		var log [][]byte
		for _, block := range chain.Blocks {
			entries, next := state.ExecuteBlock(&block)
			log = append(log, entries...)
			if next != nil {
				state, _ = round.Open(next)
			}
			isOverdue := func(entry *auditlog.Verdict) bool { return entry.Verdict == auditlog.VerdictOverdue }
			convictions := slices.DeleteFunc(parseEntries[auditlog.Verdict](entries, auditlog.TypeVerdict), isOverdue)
			if next != nil || len(convictions) == 0 && block.Height%16 != 0 {
				continue
			}
			upgradeEntries, upgraded := chain.upgradeCopy(state)
			checkInvestigationsEnded(t, slices.Concat(log, upgradeEntries), upgraded)
			// An applied proposal may have resumed or removed the hospital.
			if bytes.Contains(bytes.Join(upgradeEntries, nil), []byte(`"outcome":"applied"`)) {
				continue
			}
			for _, hospital := range upgraded.Membership.Hospitals {
				isNamed := func(entry *auditlog.Verdict) bool { return entry.Hospital == hospital.Name }
				if slices.ContainsFunc(convictions, isNamed) && !hospital.IsSuspended {
					t.Errorf("the guilty hospital %q is not suspended after the upgrade", hospital.Name)
				}
			}
			convictionCount += len(convictions)
		}
	}
	if convictionCount == 0 {
		t.Error("no upgrade has interrupted a round with a conviction")
	}
}

// A membership that the current rules refuse could never be changed again.
func TestUpgradeKeepsModelsAndAValidMembership(t *testing.T) {
	for _, chain := range readAllChains() {
		state := chain.openFirstRound()
		for _, block := range chain.Blocks {
			_, next := state.ExecuteBlock(&block)
			if next == nil {
				continue
			}
			state, _ = round.Open(next)
			_, upgraded := chain.upgradeCopy(state)
			if err := upgraded.Membership.Validate(); err != nil {
				t.Fatal(err)
			}
			if upgraded.Membership.Settings.RemoteBatchLimit == 4 {
				t.Fatal("guest_batch_budget is 4 after the upgrade, expected the new default")
			}
			current, _ := round.Open(upgraded)
			if current.IsMigrating() || current.Models[len(current.Models)-1].Digest != current.StudyState.Model {
				t.Fatalf("the upgraded snapshot is %+v, expected a current one that retains its model", upgraded)
			}
			for _, published := range current.StudyState.Published {
				hasDigest := func(retained protocol.RetainedModel) bool { return retained.Digest == published.Model }
				if !slices.ContainsFunc(current.Models, hasDigest) {
					t.Fatalf("the models are %+v, expected that of round %d", current.Models, published.Round)
				}
			}
		}
	}
}

// upgradeCopy returns what an upgrade in the next block would make of state.
func (chain *chain) upgradeCopy(state *round.State) (entries [][]byte, next *round.Snapshot) {
	copied, _ := round.Open(state.Snapshot)
	for _, block := range chain.Blocks[copied.Height:state.Height] {
		copied.ExecuteBlock(&block)
	}
	payloads := []*protocol.Payload{{Kind: protocol.PayloadUpgrade}}
	return copied.ExecuteBlock(&protocol.FinalizedBlock{Height: state.Height + 1, Payloads: payloads})
}

func checkInvestigationsEnded(t *testing.T, log [][]byte, upgraded *round.Snapshot) {
	listRounds := func(entryType string) (rounds []uint64) {
		for _, header := range parseEntries[auditlog.Header](log, entryType) {
			rounds = append(rounds, header.Round)
		}
		return slices.Sorted(slices.Values(rounds))
	}
	expected := listRounds(auditlog.TypeInvestigation)
	if actual := listRounds(auditlog.TypeInvestigationEnd); !slices.Equal(actual, expected) {
		t.Errorf("the investigations of rounds %v have ended, expected %v", actual, expected)
	}
	for _, proposal := range upgraded.Governance.Open {
		if proposal.Change.Kind == "cancel_investigation" {
			t.Errorf("proposal %d for an ended investigation is still open", proposal.ID)
		}
	}
}

func parseEntries[T any](entries [][]byte, entryType string) (parsed []*T) {
	prefix := fmt.Appendf(nil, `{"type":%q`, entryType)
	for _, entry := range entries {
		if bytes.HasPrefix(entry, prefix) {
			parsed = append(parsed, requireValue(auditlog.ParseEntry[T](entry, entryType)))
		}
	}
	return parsed
}

func TestUpgradeAppliesAChangeThatWaitsInAnIdleRound(t *testing.T) {
	const version1GovernanceKind = 8
	chain := (*readFixture[[]chain](1, "blocks.cbor.gz"))[0]
	state := chain.openFirstRound()
	revocation := map[string]any{"Action": map[string]any{"Revoke": []string{state.Membership.Workstations[0].Name}}}
	state.ExecuteBlock(&protocol.FinalizedBlock{Height: 1, Payloads: []*protocol.Payload{
		{Epoch: 1, Round: 1, Kind: version1GovernanceKind, Body: wire.Encode(revocation)},
	}})
	upgrade := &protocol.Payload{Epoch: 1, Round: 1, Kind: protocol.PayloadUpgrade}
	entries, next := state.ExecuteBlock(&protocol.FinalizedBlock{Height: 2, Payloads: []*protocol.Payload{upgrade}})
	result := requireValue(auditlog.ParseEntry[auditlog.RoundResult](entries[1], auditlog.TypeRoundResult))
	workstation := next.Membership.Workstations[0]
	if result.Outcome != auditlog.OutcomeAborted || !workstation.IsRevoked {
		t.Fatalf("outcome is %q and the workstation is %+v, expected aborted and revoked", result.Outcome, workstation)
	}
}
