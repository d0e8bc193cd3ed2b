// Package workstation is the client with which a workstation takes part in the training rounds of a ledger.
//
// In each round a workstation checks in, trains on the global model, waits for the roster, masks its update and
// submits it for a receipt. The update never leaves the process unmasked.
//
// The client starts from the genesis file. It verifies openings, rosters, models, receipts and results against
// checkpoints by a quorum of the latest epoch. It uses its hospital's validator, and fails over to the standby and
// others when that one is unreachable, unavailable, slow or wrong. A call that takes a context keeps trying until
// it succeeds, its outcome is final (*OutcomeError) or the context ends.
//
// A workstation owes nothing once it has its receipt, and may be switched off. Updates and the secrets of a round live
// in memory only, so a workstation that restarts between its check-in and its upload skips that round.
// All types are safe for concurrent use.
package workstation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// Config describes one workstation. Only Genesis and Key are required.
type Config struct {
	Genesis *Genesis
	Key     *Key
	// Hospital names the workstation's hospital. It is required unless the genesis file enrolls Key.
	Hospital string
	// Address is the HOST:PORT of the hospital's validator, or of a member's gateway, if not the one on the ledger.
	Address string
	// BootstrapPeer is KEY@HOST:PORT of a current validator, from which the client learns the others. It is needed
	// only if no validator of the genesis file has kept its key and address. Its answers are verified like all others.
	BootstrapPeer string
	// AllowedPrivacy, unless it is empty, lists the only privacy policies under which the client checks in. The
	// hospital must also have accepted the policy.
	AllowedPrivacy []string
	// Study names the study or query in which the client takes part. The default is study 0, that of the genesis file.
	Study string
	// Accountant is required under the policy "differential".
	Accountant *Accountant
	// HospitalKey is the public key of the hospital's validator or gateway. It is needed only if that key has been
	// replaced, and the new one then accepts a weaker privacy policy or widens a consent to a study.
	HospitalKey string
	// SilenceTimeout is the time without a heartbeat after which a validator counts as failed. The default is 3 s.
	SilenceTimeout time.Duration
	// WrapRoundTripper wraps the HTTP exchange that opens each connection.
	WrapRoundTripper func(http.RoundTripper) http.RoundTripper
	// Logger receives a record for each failed attempt. The default discards them.
	Logger *slog.Logger
	// Trust is the latest argument of SaveTrust in an earlier process.
	Trust []byte
	// RelatedTrust is the Trust of the workstation's client for another study, whose validators this one adopts.
	RelatedTrust []byte
	// SaveTrust durably stores the verified epochs, the validators' addresses and the receipts' checkpoints. If
	// it fails, so does WaitForRound. Without it a restarted client trusts the validators in Genesis again.
	SaveTrust func(trust []byte) error
	// DownloadDirectory, unless it is empty, keeps slow downloads in encrypted form, so that a later process resumes
	// them. It holds one model, one evaluated model and one trainer archive at most. Each client needs its own.
	DownloadDirectory string
	// LastReceipt, if not nil, is the latest receipt of an earlier process that had no SaveTrust.
	LastReceipt *Receipt
}

// Client is one workstation's access to a ledger.
type Client struct {
	genesis         *Genesis
	key             *identity.PrivateKey
	hospital        string
	study           string
	logger          *slog.Logger
	trust           *submission.Trust
	trustSaver      trustSaver
	pool            *pool
	bootstrapPeer   *validator
	ownAddress      string
	diagnosis       diagnosisLog
	rollback        rollbackState
	enrollmentVotes *enrollmentVotes
	privacy         privacyRules
	// latestCredit is the verified contribution of the highest round that the client's key has signed, or nil.
	latestCredit atomic.Pointer[auditlog.Contribution]
	// studyID is 0 until a certified task or opening has named study.
	studyID atomic.Uint32
	// statedStudyID is the ID that a gateway of the own hospital has stated for study, or 0.
	statedStudyID atomic.Uint32
	// latestTaskIndex is the log index of the latest task.
	latestTaskIndex atomic.Int64
	// By the name of the operation, artifacts holds the latest *partialArtifact that downloadArtifact has completed,
	// and interruptedDownloads the *remoteDownload that the next call resumes.
	artifacts, interruptedDownloads sync.Map
	// downloadStore is nil without Config.DownloadDirectory.
	downloadStore *downloadStore
	// historyCheckRound is the latest round in which verifyHistory has asked further gateways.
	historyCheckRound atomic.Uint64
	// epochConfirmedUnixNanos is when the own validator or a poll of all last stated the latest epoch.
	epochConfirmedUnixNanos atomic.Int64
	isConfirmationPending   atomic.Bool
	// epochPolledUnixMillis is the time of the latest poll, or else of the founding, before which no epoch has ended.
	epochPolledUnixMillis atomic.Int64
	// offeredEpochs is the chain of a response that waits for the poll. Its gateway may be in no known epoch.
	offeredEpochs    atomic.Pointer[auditlog.Verifier]
	epochPoll        singleflight.Group
	unreadyRefreshes *rate.Limiter
	refreshStart     sync.Once

	mutex sync.Mutex
	// round is the latest round; its secrets must outlive a second WaitForRound.
	round       *Round
	model       []byte
	modelDigest wire.Digest
	// latestOpening is that of any study, and latestModelDigest that of the latest round or task of the own one.
	latestOpening     *submission.Opening
	latestModelDigest wire.Digest
	// retainedModel has latestModelDigest if an earlier round has replaced model, so that Mask still finds it.
	retainedModel  []byte
	retainedDigest wire.Digest
	// earlyProbes is nil before the first roster.
	earlyProbes atomic.Pointer[earlyProbes]
}

// NewClient checks config and returns a client. It does not connect until the first call.
func NewClient(config Config) (*Client, error) {
	if config.Genesis == nil || config.Key == nil {
		return nil, errors.New("workstation.Config needs both Genesis and Key")
	}
	if config.SilenceTimeout < 0 {
		return nil, fmt.Errorf("SilenceTimeout is %v, expected a positive duration, or 0 for the default",
			config.SilenceTimeout)
	}
	study := cmp.Or(config.Study, membership.FoundingStudyName)
	if err := membership.ValidateStudyName(study); err != nil {
		return nil, err
	}
	hospital, err := findHospital(config)
	if err != nil {
		return nil, err
	}
	privacy, err := newPrivacyRules(config, hospital)
	if err != nil {
		return nil, err
	}
	trust, err := loadTrust(config)
	if err != nil {
		return nil, err
	}
	bootstrapPeer, err := auditlog.ParseValidator(config.BootstrapPeer)
	if err != nil {
		return nil, fmt.Errorf("bootstrap peer: %w", err)
	}
	dialer := transport.Dialer{
		Key: config.Key.private, WrapRoundTripper: config.WrapRoundTripper,
		SilenceTimeout: cmp.Or(config.SilenceTimeout, transport.DefaultSilenceTimeout),
	}
	dial := func(ctx context.Context, target validator) (connection, error) {
		if target.Hospital == hospital && slices.Index(listOwnGateways(trust, hospital), target) <= 0 {
			target.Address = cmp.Or(config.Address, target.Address)
		}
		return dialer.Dial(ctx, target.Address, target.Key)
	}
	client := &Client{
		genesis:       config.Genesis,
		key:           config.Key.private,
		hospital:      hospital,
		study:         study,
		bootstrapPeer: bootstrapPeer,
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		trust:         trust,
		trustSaver:    trustSaver{save: config.SaveTrust},

		downloadStore:   newDownloadStore(config),
		ownAddress:      config.Address,
		privacy:         privacy,
		enrollmentVotes: newEnrollmentVotes(config.Genesis, config.Key.private.GetPublicKey()),
	}
	client.epochPolledUnixMillis.Store(config.Genesis.foundedUnixMillis)
	client.unreadyRefreshes = rate.NewLimiter(rate.Every(unreadyRefreshInterval), 1)
	client.eraseStoredUpdates(config.Key)
	client.pool = newPool(client, dial, dialer.SilenceTimeout)
	return client, nil
}

func findHospital(config Config) (string, error) {
	id, isFounder := config.Genesis.directory.FindWorkstation(config.Key.private.GetPublicKey())
	if !isFounder {
		if config.Hospital == "" {
			return "", fmt.Errorf("the genesis file does not enroll key %s, so Config.Hospital is required",
				config.Key.GetPublicKey())
		}
		return config.Hospital, nil
	}
	enrolled := config.Genesis.membership.Workstations[id].Hospital
	if config.Hospital != "" && config.Hospital != enrolled {
		return "", fmt.Errorf("the hospital is %q, but key %s is enrolled in %q",
			config.Hospital, config.Key.GetPublicKey(), enrolled)
	}
	return enrolled, nil
}

// Close ends all calls with ErrClosed and closes all connections.
func (client *Client) Close() {
	client.pool.close()
}

// WaitForRound waits until a round of Config.Study of at least minRound is open and returns the latest one. Its
// check-in phase may be over. Rounds are numbered from 1 over all studies and never go back, and calls that see the
// same round return the same value. The error is a *ConflictError if the log of that round has lost one of the
// workstation's receipts, ErrStudyEnded, or has OutcomeRefused if the hospital has not joined the study with it.
func (client *Client) WaitForRound(ctx context.Context, minRound uint64) (*Round, error) {
	for {
		opening, round, err := client.waitForAnyOpening(ctx, minRound)
		if round != nil || err != nil {
			return round, err
		}
		task, err := client.waitForTaskEntry(ctx, opening, nil, 0)
		if err == nil {
			round, err = task.WaitForRound(ctx, minRound)
		}
		if !errors.Is(err, ErrTaskChanged) {
			return round, err
		}
	}
}

// waitForAnyOpening waits for a round of any study. The Round is nil unless that is the client's.
func (client *Client) waitForAnyOpening(ctx context.Context, minRound uint64) (*submission.Opening, *Round, error) {
	return client.waitForOpening(ctx, protocol.Request{Round: minRound, IsAnyStudy: true}, nil)
}

// waitForOpening sends request as protocol.GetOpening. task is nil, or the one whose round the request awaits.
func (client *Client) waitForOpening(
	ctx context.Context, request protocol.Request, task *Task,
) (*submission.Opening, *Round, error) {
	type answer struct {
		opening *submission.Opening
		round   *Round
	}
	request.Round = max(1, request.Round, client.trust.GetLatestRound())
	options := client.newWaitOperation("get the opening", request.Round, task)
	found, err := runWithFailover(ctx, client, options, func(ctx context.Context, attempt *attempt) (answer, error) {
		opening, response, err := attempt.fetchOpening(ctx, request)
		if err != nil {
			return answer{}, err
		}
		if !request.IsAnyStudy && !opening.IsOfStudy(client.study) {
			// The gateway implies that the task has changed. Task.WaitForRound ends this call once that is proven.
			<-ctx.Done()
			return answer{}, context.Cause(ctx)
		}
		if err := client.checkEnrollment(response.Enrollment); err != nil {
			return answer{}, err
		}
		if err := client.confirmEnrollment(attempt.target, &opening.Opening, *response.Enrollment); err != nil {
			return answer{}, err
		}
		round, err := client.enterRound(opening, response, attempt.isAtOwnGateway())
		return answer{opening, round}, err
	})
	if GetOutcome(err) == OutcomeLate {
		return nil, nil, ErrStudyEnded
	}
	if err == nil {
		err = client.verifyHistory(ctx, found.opening)
	}
	err = cmp.Or(err, client.saveTrust())
	if err != nil {
		return nil, nil, err
	}
	return found.opening, found.round, nil
}

// newWaitOperation describes a wait between rounds, which includes the training time of task unless that is nil.
func (client *Client) newWaitOperation(name string, round uint64, task *Task) operation {
	options := operation{name: name, round: round, stallTimeout: client.getRoundTimeout(), watchesForRollback: true}
	if task != nil {
		options.stallTimeout += task.GetTrainingTime()
		options.spansOtherRounds = true
	}
	return options
}

// checkEnrollment compares a validator's statement with all that the client knows by itself.
func (client *Client) checkEnrollment(enrollment *protocol.Enrollment) error {
	key := client.key.GetPublicKey()
	refusal := &protocol.Refusal{Code: protocol.RefusalInvalid}
	switch {
	case enrollment == nil:
		refusal.Reason = fmt.Sprintf("key %s is not enrolled as a workstation", key)
	case enrollment.Hospital != client.hospital:
		refusal.Reason = fmt.Sprintf("key %s is enrolled in hospital %q, expected %q",
			key, enrollment.Hospital, client.hospital)
	default:
		return nil
	}
	return refusal
}

// enterRound returns nil for the opening of another study.
func (client *Client) enterRound(
	opening *submission.Opening, response *protocol.Response, isFromOwnGateway bool,
) (*Round, error) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if membership.FindHospital(opening.Hospitals, client.hospital) < 0 {
		return nil, fmt.Errorf("hospital %q is not a member in round %d", client.hospital, opening.Domain.Round)
	}
	if client.latestOpening == nil || client.latestOpening.Domain.Round < opening.Domain.Round {
		client.latestOpening = opening
	}
	if !opening.IsOfStudy(client.study) {
		return nil, nil
	}
	if client.round == nil || client.round.GetNumber() < opening.Domain.Round {
		participation, err := submission.NewParticipation(client.trust, client.key, opening, *response.Enrollment)
		if err != nil {
			return nil, err
		}
		participation.SetBudgetReport(client.privacy.accountant.GetReport(opening))
		client.studyID.Store(uint32(opening.GetStudyID()))
		client.latestModelDigest = opening.Model
		client.round = &Round{
			Task: &Task{
				client: client, opening: opening,
				privacyRefusal: client.checkPrivacy(opening, response.Enrollment.Name),
			},
			participation: participation,
			enrollment:    *response.Enrollment,
			phase:         response.Phase,
			cutoffLead:    response.CutoffLead,
			periodEnd:     time.Now().Add(response.Remaining),

			isPhaseTrusted: isFromOwnGateway,
		}
		client.round.round = client.round
	}
	return client.round, nil
}

// getRoundTimeout returns a time that no wait within a healthy round exceeds, by the latest verified settings.
func (client *Client) getRoundTimeout() time.Duration {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	founders := client.genesis.membership
	hospitals, settings, manifest := founders.Hospitals, &founders.Settings, &founders.Manifest
	if client.round != nil {
		opening := client.round.opening
		hospitals, settings, manifest = opening.Hospitals, &opening.Settings, &opening.Manifest
	}
	// The ledger can end packing in any round, by turning on two mask layers.
	return minStallTimeout + time.Duration(settings.CheckInTimeout+settings.SubmitTimeout+settings.RoundPeriod) +
		time.Duration(settings.TrainingTime) +
		membership.ComputeLongestHold(hospitals, settings, settings.GetUpdateLength(manifest))
}

// GetReceipt waits until the workstation is credited in round, or returns an *OutcomeError once it cannot be.
// It needs no secret of the round, so it works after a restart. If the validators refuse the question itself, as after
// the workstation's revocation, the error is ErrReceiptDenied and the outcome is unknown.
//
// Credit belongs to a name. For a round in which the key earned nothing, the result is the receipt that an earlier key
// of its current name has earned. The call then waits until this client has verified a later receipt of that name.
// Likewise, fewer than f+1 validators can prove a missing credit only if the genesis file, a credit or the own
// gateway's list of enrollments certifies the key's current name.
func (client *Client) GetReceipt(ctx context.Context, round uint64) (*Receipt, error) {
	return client.fetchReceipt(ctx, round, true)
}

// fetchReceipt is GetReceipt. mayPrecedeEnrollment is false for a round that the client has entered with its own key.
func (client *Client) fetchReceipt(ctx context.Context, round uint64, mayPrecedeEnrollment bool) (*Receipt, error) {
	var isNameUncertified atomic.Bool
	options := operation{
		name: "get the receipt", round: round, stallTimeout: client.getRoundTimeout(), watchesForRollback: true,
		proveRefusal: func(ctx context.Context, attempt *attempt) error {
			var names []string
			if mayPrecedeEnrollment {
				name, err := attempt.findCurrentName(ctx, round)
				isNameUncertified.Store(errors.Is(err, errUncertifiedName))
				if err != nil {
					return err // Any entry may be a replaced key's, so only f+1 refusals settle the round.
				}
				names = append(names, name)
			}
			return attempt.proveNoCredit(ctx, round, names)
		},
	}
	receipt, err := runWithFailover(ctx, client, options,
		func(ctx context.Context, attempt *attempt) (*Receipt, error) {
			response, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetReceipt, Round: round})
			if err != nil {
				return nil, err
			}
			return attempt.verifyFetchedReceipt(ctx, response, round)
		})
	if failure, isFinal := errors.AsType[*OutcomeError](err); isFinal && failure.Outcome == OutcomeRefused {
		return nil, fmt.Errorf("round %d: %w: %s", round, ErrReceiptDenied, failure.Reason)
	}
	if GetOutcome(err) == OutcomeUnknown && isNameUncertified.Load() {
		return nil, fmt.Errorf("%w; %w", err, errUncertifiedName)
	}
	return receipt, err
}

// WaitForResult waits until round has ended. An aborted round is a Result, not an error.
func (client *Client) WaitForResult(ctx context.Context, round uint64) (*Result, error) {
	options := operation{
		name: "get the result", round: round, stallTimeout: client.getRoundTimeout(), watchesForRollback: true,
	}
	return runWithFailover(ctx, client, options, func(ctx context.Context, attempt *attempt) (*Result, error) {
		return client.fetchResult(ctx, attempt, round)
	})
}

func (client *Client) fetchResult(ctx context.Context, attempt *attempt, round uint64) (*Result, error) {
	response, err := attempt.call(ctx, protocol.Request{Operation: protocol.GetResult, Round: round})
	if err != nil {
		return nil, err
	}
	return client.verifyResult(response, round)
}

func (client *Client) verifyResult(response *protocol.Response, round uint64) (*Result, error) {
	entry, err := client.trust.VerifyResult(response, round)
	if err != nil {
		return nil, err
	}
	client.recordRelease(entry)
	result := &Result{
		Round: round, IsPublished: entry.Outcome == auditlog.OutcomePublished, AbortReason: entry.AbortReason,
		ContributionCount: entry.ContributionCount, DropoutCount: entry.DropoutCount, SampleCount: entry.SampleCount,
		ModelDigest: entry.ModelDigest.String(), IsModelApplied: entry.IsModelApplied,
		IsFailed: entry.Outcome == auditlog.OutcomeFailed, IsInvestigated: entry.IsInvestigated,
		IsRepeated: entry.IsRepeated, IsInexact: entry.IsInexact, ClippedCount: entry.ClippedCount,
		WeightCappedCount: entry.WeightCappedCount, WeightRaisedCount: entry.WeightRaisedCount,

		NormLimit: entry.NormLimit.GetValue(), AggregateNorm: entry.AggregateNorm, NormBudget: entry.NormBudget,
		Evaluation: convertEvaluation(entry),

		StudyID: uint32(entry.Study), OtherRoundCount: round - 1 - submission.GetPreviousRound(entry.RoundStudy, round),
	}
	if result.IsPublished {
		result.AggregateDigest = entry.AggregateDigest.String()
	}
	return result, nil
}
