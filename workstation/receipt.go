package workstation

import (
	"context"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// Result is the certified end of a round. Digests are hexadecimal SHA-256 hashes of files.
type Result struct {
	Round uint64 `json:"round"`
	// StudyID is that of the round's study. The OtherRoundCount rounds directly before it are of other studies.
	StudyID         uint32 `json:"study_id,omitempty"`
	OtherRoundCount uint64 `json:"other_round_count,omitempty"`
	// IsPublished is false if the round aborted or failed. Credits stand in either case.
	IsPublished bool `json:"published"`
	// IsFailed reports a round that could not finish. Unlike after an abort, its aggregate may be known.
	IsFailed bool `json:"failed,omitempty"`
	// IsRepeated reports an abort for limits or digits that did not fit the updates. The next round has the same model,
	// so mask the same trained file in it.
	IsRepeated bool `json:"repeated,omitempty"`
	// IsInexact reports an applied round whose rounding error may exceed the bounds of docs/models.md.
	IsInexact bool `json:"inexact,omitempty"`
	// These count the credited updates that were scaled down, and those whose weight is below or above their sample
	// count. With none and without IsInexact, the model has moved by the plain weighted mean.
	ClippedCount      int `json:"clipped_count,omitempty"`
	WeightCappedCount int `json:"weight_capped_count,omitempty"`
	WeightRaisedCount int `json:"weight_raised_count,omitempty"`
	// AbortReason explains an abort or a failure.
	AbortReason       string `json:"abort_reason,omitempty"`
	ContributionCount int    `json:"contribution_count"`
	DropoutCount      int    `json:"dropout_count"`
	SampleCount       uint64 `json:"sample_count"`
	AggregateDigest   string `json:"aggregate_digest,omitempty"`
	// ModelDigest is that of the model after the round, which is unchanged unless IsModelApplied.
	ModelDigest    string `json:"model_digest"`
	IsModelApplied bool   `json:"model_applied"`
	// IsInvestigated reports that the validators open one mask layer of the round.
	IsInvestigated bool `json:"investigated,omitempty"`
	// NormLimit is the setting norm_limit, or else the largest of Round.ListNormLimits, in a published round. It is 0
	// until hospitals have reported norms for the model.
	NormLimit float64 `json:"norm_limit,omitempty"`
	// AggregateNorm is the L2 norm of the aggregate's integers, and NormBudget the most that honest updates reach.
	AggregateNorm uint64 `json:"aggregate_norm,omitempty"`
	NormBudget    uint64 `json:"norm_budget,omitempty"`
	// Evaluation is nil unless the round has published a metric.
	Evaluation *Evaluation `json:"evaluation,omitempty"`
}

// IsAborted reports that the round ended without the release of any share of any secret.
func (result *Result) IsAborted() bool { return !result.IsPublished && !result.IsFailed }

// ProvenEntry is an entry of the audit log with the evidence that it is there.
type ProvenEntry struct {
	// Entry is one line of JSON.
	Entry string `json:"entry"`
	// Proof is a C2SP tlog-proof, which ends with a checkpoint that a quorum of validators has signed.
	Proof string `json:"proof"`
}

// Receipt proves that a contribution is on the ledger. With the genesis file, its JSON form is all that
// VerifyReceipt needs until the validators change. Client.GetReceipt then renews it.
type Receipt struct {
	Round       uint64 `json:"round"`
	Workstation string `json:"workstation"`
	Hospital    string `json:"hospital"`
	SampleCount uint32 `json:"sample_count"`
	ProvenEntry
	// Epochs proves each change of validators since the genesis.
	Epochs []ProvenEntry `json:"epochs,omitempty"`
}

func (client *Client) verifyReceipt(response *protocol.Response, round uint64) (*Receipt, error) {
	entry, err := client.trust.VerifyReceipt(response, round, client.key.GetPublicKey())
	if err != nil {
		return nil, err
	}
	client.recordCredit(entry)
	client.recordCertifiedName(entry)
	return client.buildReceipt(response, entry)
}

func (client *Client) recordCredit(entry *auditlog.Contribution) {
	for {
		latest := client.latestCredit.Load()
		if latest != nil && latest.Round >= entry.Round || client.latestCredit.CompareAndSwap(latest, entry) {
			return
		}
	}
}

// verifyFetchedReceipt also accepts the signature of a replaced key, if the current key has a later receipt of the
// same name and the validator proves that it has none in round, where it may have had another name.
func (attempt *attempt) verifyFetchedReceipt(
	ctx context.Context, response *protocol.Response, round uint64,
) (*Receipt, error) {
	client := attempt.client
	receipt, err := client.verifyReceipt(response, round)
	if !errors.Is(err, submission.ErrForeignReceipt) {
		return receipt, err
	}
	// That error implies a certified contribution to round.
	entry, _ := auditlog.ParseEntry[auditlog.Contribution]([]byte(response.Proof.Entry), auditlog.TypeContribution)
	own := client.latestCredit.Load()
	if own == nil || own.Round <= round || entry.Workstation != own.Workstation || entry.Hospital != client.hospital {
		return nil, err
	}
	if err := attempt.proveKeyAbsence(ctx, round); err != nil {
		return nil, fmt.Errorf("verify another key's receipt for %q: %w", entry.Workstation, err)
	}
	return client.buildReceipt(response, entry)
}

// proveKeyAbsence returns nil if the validator proves that the client's key has no contribution in the ended round.
func (attempt *attempt) proveKeyAbsence(ctx context.Context, round uint64) error {
	request := protocol.Request{Operation: protocol.GetOpening, Round: round, IsRoundEnded: true}
	opening, err := attempt.call(ctx, request)
	if err != nil {
		return err
	}
	result, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetResult, Round: round})
	if err != nil {
		return err
	}
	return attempt.verifyAbsence(ctx, round, nil, opening.Proof, result)
}

// buildReceipt pins and returns the receipt of entry, which response has proven.
func (client *Client) buildReceipt(response *protocol.Response, entry *auditlog.Contribution) (*Receipt, error) {
	verifier := client.trust.GetVerifier()
	canonical, err := verifier.CanonicalizeProofStrict(*response.Proof)
	if err != nil {
		return nil, err
	}
	err = client.trust.PinReceipt(entry.Round, canonical)
	if err != nil {
		return nil, err
	}
	receipt := &Receipt{
		Round: entry.Round, Workstation: entry.Workstation, Hospital: entry.Hospital, SampleCount: entry.SampleCount,
		ProvenEntry: ProvenEntry{Entry: canonical.Entry, Proof: canonical.Text},
	}
	// A concurrent call may have followed a later epoch, whose proof would outdate the receipt.
	head, _ := auditlog.ParseHead(canonical.GetCheckpoint())
	if start, _ := verifier.GetEpochStart(); head != start {
		verifier = verifier.Rewind(head.Epoch)
	}
	for _, proof := range verifier.ListEpochProofs(0) {
		receipt.Epochs = append(receipt.Epochs, ProvenEntry{Entry: proof.Entry, Proof: proof.Text})
	}
	return receipt, nil
}

func (receipt *Receipt) listEpochProofs() (proofs []auditlog.Proof) {
	for _, epoch := range receipt.Epochs {
		proofs = append(proofs, auditlog.Proof{Entry: epoch.Entry, Text: epoch.Proof})
	}
	return proofs
}

// ErrEndedEpoch reports a receipt whose signers are known to have been replaced since. Their keys could sign anything
// today, so it proves nothing, even if it is true. Client.GetReceipt, the dashboard and `fedledger audit prove` give
// the same entry under a current checkpoint.
var ErrEndedEpoch = auditlog.ErrEndedEpoch

// VerifyReceipt checks, without a network, that the ledger of genesis records what receipt states. It trusts the
// validators of the latest epoch in genesis, so use a recent file from `fedledger genesis export`.
func VerifyReceipt(genesis *Genesis, receipt *Receipt) error {
	verifier, err := genesis.verifier.Extend(receipt.listEpochProofs())
	if err != nil {
		return fmt.Errorf("verify the receipt's validators: %w", err)
	}
	// A receipt of version 1 may list epochs after that of its checkpoint. Only those of genesis outdate it, since a
	// forger would leave the others out.
	proof := auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof}
	head, _ := auditlog.ParseHead(proof.GetCheckpoint()) // VerifyEntry reports a malformed checkpoint.
	verifier = verifier.Rewind(max(head.Epoch, genesis.verifier.GetEpoch()))
	entry, err := auditlog.VerifyEntry[auditlog.Contribution](verifier, proof, auditlog.TypeContribution)
	if err != nil {
		return fmt.Errorf("verify receipt: %w", err)
	}
	if entry.Round != receipt.Round || entry.Workstation != receipt.Workstation || entry.Hospital != receipt.Hospital ||
		entry.SampleCount != receipt.SampleCount {
		return fmt.Errorf("the receipt states round %d, workstation %q, hospital %q and %d samples, but its "+
			"entry is %s",
			receipt.Round, receipt.Workstation, receipt.Hospital, receipt.SampleCount, receipt.Entry)
	}
	return nil
}
