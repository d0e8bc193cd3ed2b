package audit

import (
	"errors"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
)

func (log *testLog) proveReceipt(t *testing.T, round uint64) *Receipt {
	proof, err := ProveCredit(t.Context(), log.genesis, log.writeDirectory(t), "workstation-0", round)
	requireSuccess(t, err)
	return &Receipt{
		Round: proof.Round, Workstation: proof.Workstation, Hospital: proof.Hospital, SampleCount: proof.SampleCount,
		ProvenEntry: proof.ProvenEntry, Epochs: proof.Epochs,
	}
}

func TestReceiptAloneAndInTheLog(t *testing.T) {
	genesis := newTestGenesis(8)
	log := newGovernedLog(genesis)
	recent := *genesis.parsed
	recent.Epochs = append(recent.Epochs, membership.EpochProof(log.epochs[0]))
	alterReceipt := func(alter func(*Receipt)) *Receipt {
		receipt := log.proveReceipt(t, 3)
		alter(receipt)
		return receipt
	}
	early := newTestLog(genesis).publishRound(0, 1, 2, 4).proveReceipt(t, 1)
	later := log.cloneLog().creditWorkstation("workstation-0", "hospital-0", "replacement").proveReceipt(t, 4)
	otherLedger := newTestLog(newTestGenesis(4)).publishRound(0).proveReceipt(t, 1)
	withoutEpochs := alterReceipt(func(receipt *Receipt) { receipt.Epochs = nil })
	otherCount := alterReceipt(func(receipt *Receipt) { receipt.SampleCount++ })
	otherEntry := alterReceipt(func(receipt *Receipt) { receipt.Entry += " " })
	noQuorum := alterReceipt(func(receipt *Receipt) {
		receipt.Proof = receipt.Proof[:strings.LastIndex(receipt.Proof, "—")]
	})
	for name, test := range map[string]struct {
		genesis                      *Genesis
		receipt                      *Receipt
		expectedAlone, expectedInLog error
	}{
		"current":            {genesis, log.proveReceipt(t, 3), nil, nil},
		"first epoch":        {genesis, early, nil, nil},
		"ended epoch":        {&Genesis{parsed: &recent}, early, ErrIncomplete, nil},
		"no epoch proofs":    {genesis, withoutEpochs, ErrIncomplete, nil},
		"proofs in genesis":  {&Genesis{parsed: &recent}, withoutEpochs, nil, nil},
		"after the copy":     {genesis, later, nil, ErrIncomplete},
		"other history":      {genesis, newTestLog(genesis).publishRound(0, 3).proveReceipt(t, 1), nil, ErrFork},
		"other ledger":       {genesis, otherLedger, ErrOtherLedger, ErrOtherLedger},
		"other sample count": {genesis, otherCount, ErrTampered, ErrTampered},
		"other entry":        {genesis, otherEntry, ErrTampered, ErrTampered},
		"no quorum":          {genesis, noQuorum, ErrTampered, ErrTampered},
	} {
		if _, err := VerifyReceipt(test.genesis, test.receipt); !errors.Is(err, test.expectedAlone) {
			t.Errorf("%s, alone: error is %v, expected %v", name, err, test.expectedAlone)
		}
		report, err := VerifyReceiptInLog(t.Context(), test.genesis, log.writeDirectory(t), test.receipt)
		if !errors.Is(err, test.expectedInLog) || err == nil && report.Outcome != "published" {
			t.Errorf("%s, in the log: report is %+v with error %v, expected %v", name, report, err, test.expectedInLog)
		}
	}
}
