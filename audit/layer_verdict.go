package audit

import (
	"errors"
	"fmt"
	"sync/atomic"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

// applyLayerFinding applies an entry of the investigation opened, which has a mask layer.
func (state *ledgerState) applyLayerFinding(opened *investigation, entry entry) error {
	switch body := entry.body.(type) {
	case *auditlog.Evidence:
		opened.evidence = append(opened.evidence, body.Data...)
	case *auditlog.Verdict:
		if err := opened.checkEvidence(body, state.Workstations[body.Workstation]); err != nil {
			return fmt.Errorf("the log does not support the verdict %q (%s) on hospital %q for round %d: %w",
				body.Verdict, body.Reason, body.Hospital, body.Round, err)
		}
		opened.evidence = nil
		// The hospital earns nothing in the round in progress either, although its suspension is logged only
		// afterwards.
		hospital := state.RoundHospitals[body.Hospital]
		hospital.IsSuspended = true
		state.RoundHospitals[body.Hospital] = hospital
	case *auditlog.InvestigationEnd:
		delete(state.investigations, entry.Round)
		*state.getFailureFlag(state.PreviousRoundStudy) = body.Outcome != auditlog.OutcomeCompleted
	default:
		return fmt.Errorf("unexpected %q entry in the investigation of round %d", entry.Type, entry.Round)
	}
	return nil
}

// checkEvidence recomputes the commitment that accused, which may be nil, has signed with its contribution.
func (opened *investigation) checkEvidence(verdict *auditlog.Verdict, accused *enrollment) error {
	if verdict.Verdict != auditlog.VerdictGuilty || verdict.Reason != auditlog.ReasonFalseCommitment {
		return fmt.Errorf("expected %q (%s)", auditlog.VerdictGuilty, auditlog.ReasonFalseCommitment)
	}
	if accused == nil || accused.Hospital != verdict.Hospital || accused.LastCreditedRound != verdict.Round {
		return fmt.Errorf("that hospital has no credit for workstation %q", verdict.Workstation)
	}
	layer, err := wire.Decode[layerproof.OpenedLayer](opened.evidence)
	if err != nil {
		return err
	}
	layout := layer.Member.Layout
	switch {
	case layer.Statement.ExtendBinding(opened.domain, layer.Challenge, layer.FingerprintBinding) != accused.LastBinding:
		return errors.New("the workstation has not signed the commitments of the evidence")
	case layer.Layer != *opened.Layer:
		return fmt.Errorf("the evidence is of layer %d, expected %d", layer.Layer, *opened.Layer)
	case layout.ParameterCount < 1 || layout.ParameterCount > model.MaxUpdateLength ||
		layout.RowCount < 1 || layout.RowCount > membership.MaxValidators:
		return fmt.Errorf("the evidence has the invalid layout %+v", layout)
	}
	isFalse, err := layer.IsCommitmentFalse(make([]uint32, layout.ParameterCount), new(atomic.Bool))
	if err == nil && !isFalse {
		return errors.New("the workstation's commitment is correct")
	}
	return err
}
