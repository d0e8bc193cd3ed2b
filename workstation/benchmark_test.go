package workstation

import (
	"context"
	"runtime/pprof"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// BenchmarkRound runs whole rounds of 60 hospitals and 5M parameters over TLS. The validator shares the process, so
// read the workstation's CPU time from the tag "step" of a CPU profile (go tool pprof -tags).
func BenchmarkRound(b *testing.B) {
	const hospitalCount = 60
	ledger := ledgertest.New(hospitalCount, hospitalCount, 5_000_000)
	client := requireValue(NewClient(Config{
		Genesis: requireValue(ParseGenesis(requireValue(ledger.Genesis.Format()))),
		Key:     NewKeyFromSeed(ledgertest.DeriveSeed(ledgertest.FormatWorkstation(0))),
		Address: ledger.StartServer(b, func(*protocol.Response) {}), SilenceTimeout: time.Minute,
	}))
	defer client.Close()
	addNeighbors := func(roster *protocol.Roster) {
		for member := roster.Members[0]; len(roster.Members) < hospitalCount; roster.Members = append(roster.Members,
			member) {
			member.Workstation, member.Hospital = member.Workstation+1, member.Hospital+1
		}
	}
	for number := uint64(1); b.Loop(); number++ {
		var round *Round
		trained := trainModel(ledger.Model, 1/float32(number))
		pprof.Do(b.Context(), pprof.Labels("step", "check-in"), func(ctx context.Context) {
			round = requireValue(client.WaitForRound(ctx, number))
			requireValue(0, round.CheckIn(ctx, testSampleCount))
		})
		requireValue(round.GetModel(b.Context()))
		ledger.SealRoster(addNeighbors)
		pprof.Do(b.Context(), pprof.Labels("step", "submit"), func(ctx context.Context) {
			requireValue(round.Submit(ctx, trained))
		})
		ledger.EndRound(auditlog.OutcomeAborted)
	}
}
