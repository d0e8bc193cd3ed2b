package round_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// repeatRound ends the open round with reports that request three digits.
func (ledger *studyLedger) repeatRound(beforeClose func()) {
	ledger.sealFullRoster()
	for _, member := range ledger.Roster.Members {
		manifest := ledger.newManifest(member.Hospital.GetGateway(), member.Workstation)
		manifest.NormLevels = model.NormLevels{model.UnitNormLevel}
		manifest.TensorFormats = model.TensorFormats{model.FormatInexact | 3}
		ledger.creditBatch(manifest)
	}
	beforeClose()
	ledger.sendNotices(protocol.PayloadDropoutNotice)
	requireEqual(ledger.t, "IsRepeated", ledger.result.IsRepeated, true)
}

func TestRepetitionHasItsDigitsAndWaitsForNoTrainingTime(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("24h"))
	parameterCount := ledger.Study.Manifest.CountParameters()
	ledger.repeatRound(func() {})
	requireEqual(t, "the wait for check-ins", ledger.GetCheckInStart().Latest, time.Millisecond)
	requireEqual(t, "the length with digits and tallies", ledger.Layout.ParameterCount, 4*parameterCount+2)
	ledger.publishRound(1)
	requireEqual(t, "the next training time", ledger.GetCheckInStart().Latest, 24*time.Hour)
	requireEqual(t, "RepetitionCount", ledger.StudyState.RepetitionCount, 0)
}

func TestRepetitionKeepsTheConfigurationOfItsUpdates(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("24h"))
	previous := ledger.StudyState.Task.Configuration["rate"]
	ledger.repeatRound(func() {
		change := governance.Change{Kind: governance.SetConfiguration, Study: 1, Settings: values{"rate": "77"}}
		ledger.approveChange(0, change)
	})
	requireEqual(t, "the rate of the repetition", ledger.StudyState.Task.Configuration["rate"], previous)
	requireEqual(t, "KeepsConfiguration", findLast[auditlog.Task](ledger, "task").KeepsConfiguration, true)
	ledger.publishRound(1)
	requireEqual(t, "the rate of the next task", ledger.StudyState.Task.Configuration["rate"], "77")
}

func TestRepetitionWithAnotherModelHasItsTrainingTime(t *testing.T) {
	ledger := newLungLedger(t, newTimedSettings("24h"))
	ledger.repeatRound(func() {
		other := newStudyChange("another", lungHospitals, nil)
		ledger.approveChange(0, governance.Change{
			Kind: governance.SetModel, Study: 1, Model: other.Model, Manifest: other.Manifest,
			ManifestDigest: other.ManifestDigest,
		})
	})
	ledger.joinStudy(1, lungHospitals...)
	ledger.endForChange()
	requireEqual(t, "the training time", time.Duration(ledger.getStudy(1).Task.Due.Delay), 24*time.Hour)
	requireEqual(t, "the requested digits", len(ledger.getStudy(1).TensorFormats), 0)
}
