package migration_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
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
func readFixture[T any](name string) *T {
	reader := requireValue(gzip.NewReader(bytes.NewReader(requireValue(os.ReadFile("testdata/" + name)))))
	return requireValue(wire.Decode[T](requireValue(io.ReadAll(reader))))
}

// chain holds random blocks, and the root of the log that version 1 had after each round_open entry from round 2 on.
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

func TestBlocksOfVersion1GiveItsLog(t *testing.T) {
	for chainIndex, chain := range *readFixture[[]chain]("blocks.cbor.gz") {
		state := chain.openFirstRound()
		for _, block := range chain.Blocks {
			entries, next := state.ExecuteBlock(&block)
			if next == nil {
				continue
			}
			expected := chain.Roots[state.Domain.Round-1]
			state, _ = round.Open(next)
			if actual := state.Frontier.GetRoot(); actual != expected {
				t.Fatalf("chain %d opens round %d with root %v, expected %v; the last block appended\n%s",
					chainIndex, state.Domain.Round, actual, expected, bytes.Join(entries, []byte("\n")))
			}
		}
		if expected := uint64(len(chain.Roots)) + 1; state.Domain.Round != expected {
			t.Fatalf("chain %d ends in round %d, expected %d", chainIndex, state.Domain.Round, expected)
		}
	}
}

func TestUpgradeAppliesAChangeThatWaitsInAnIdleRound(t *testing.T) {
	const version1GovernanceKind = 8
	chain := (*readFixture[[]chain]("blocks.cbor.gz"))[0]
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
