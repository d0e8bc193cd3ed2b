package membership

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"tavora.example/fedledger/internal/wire"
)

// StudyID counts the studies of a ledger from 1, and is never reused. Study 0 is that of the genesis file.
type StudyID uint32

// FoundingStudyName is the name of study 0.
const FoundingStudyName = "default"

// Limits on the terms.
const (
	MaxQueryDefinitionBytes = 32_000
	MaxTrainerBytes         = 256 << 20
)

var studyNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

// Plan is the part of the terms that a proposal states.
type Plan struct {
	Name string `json:"name"`
	// Participants names all hospitals that may join.
	Participants []string `json:"participants"`
	// Lead is the participant that configures, pauses, resumes and rolls back without a vote, or empty.
	Lead string `json:"lead,omitempty"`
	// CollusionLimit is t, the number of participants that are assumed to collude.
	CollusionLimit int `json:"collusion_limit"`
	// RoundLimit is the number of releases, published or failed, after which the study ends. 0 sets no limit.
	RoundLimit uint64 `json:"rounds,omitempty"`
	// Trainer is the digest of the trainer's archive, which is an artifact, or zero.
	Trainer          wire.Digest `json:"trainer_digest,omitzero"`
	TrainerSizeBytes int         `json:"trainer_size_bytes,omitempty"`
	// Delegations holds the configuration keys that Lead may change.
	Delegations []Delegation `json:"delegations,omitempty"`
	// QueryLimit is the number of queries that Lead may create without a vote.
	QueryLimit int `json:"query_limit,omitempty"`
	// Query is nil unless the study is a query.
	Query *Query `json:"query,omitempty"`
}

// Query holds the terms of a study with one release, whose result is an unweighted sum.
type Query struct {
	// Definition is opaque to the ledger.
	Definition []byte `json:"definition"`
	// Workstations must all be credited. It is empty under differential privacy, and only then.
	Workstations []string `json:"workstations,omitempty"`
	// EvaluatedModel is a retained model of EvaluatedStudy, or zero.
	EvaluatedStudy StudyID     `json:"evaluated_study,omitempty"`
	EvaluatedModel wire.Digest `json:"evaluated_model_digest,omitzero"`
}

// Terms is all that a hospital consents to by joining a study. It is immutable. The ledger derives the fields outside
// Plan.
type Terms struct {
	Study StudyID `json:"study"`
	// Version counts the study's terms from 1, so that a return to earlier terms needs new consent too.
	Version uint64 `json:"version"`
	Plan
	Policy   Policy      `json:"policy"`
	Manifest wire.Digest `json:"manifest_digest"`
	// EvaluatedSizeBytes is the size of Query.EvaluatedModel.
	EvaluatedSizeBytes int `json:"evaluated_size_bytes,omitempty"`
}

// ComputeDigest returns the digest by which hospitals join.
func (terms *Terms) ComputeDigest(ledger wire.Digest) wire.Digest {
	return wire.Domain{Ledger: ledger}.Hash("study-terms", terms)
}

// ValidateStudyName accepts names that are safe as a directory's name and as a TOML key.
func ValidateStudyName(name string) error {
	if !studyNamePattern.MatchString(name) {
		return fmt.Errorf("study name is %.80q, expected a lowercase letter or digit, then up to 63 of those, _ or -",
			name)
	}
	return nil
}

// Validate checks all of plan that does not depend on the state.
func (plan *Plan) Validate() error {
	err := cmp.Or(
		ValidateStudyName(plan.Name),
		validateNameSet("participants", plan.Participants),
		checkRange("collusion_limit", plan.CollusionLimit, 1, MaxValidators),
		checkRange("the trainer's size in bytes", plan.TrainerSizeBytes, 0, MaxTrainerBytes),
		checkRange("query_limit", plan.QueryLimit, 0, MaxRetainedStudies),
		validateDelegations(plan.Delegations),
	)
	switch minCount := plan.CollusionLimit + MinSurvivorCount; {
	case err != nil:
		return err
	case len(plan.Participants) < minCount:
		return fmt.Errorf("the study has %d participants, expected at least %d with collusion_limit=%d",
			len(plan.Participants), minCount, plan.CollusionLimit)
	case plan.Lead != "" && !slices.Contains(plan.Participants, plan.Lead):
		return fmt.Errorf("lead is %q, expected one of the participants", plan.Lead)
	case plan.Lead == "" && len(plan.Delegations)+plan.QueryLimit > 0:
		return errors.New("the study delegates keys or queries, but has no lead")
	case (plan.Trainer == wire.Digest{}) != (plan.TrainerSizeBytes == 0):
		return errors.New("the trainer has a digest or a size, expected both or neither")
	case plan.Query != nil:
		return plan.validateQuery()
	}
	return nil
}

func (plan *Plan) validateQuery() error {
	query := plan.Query
	switch {
	case plan.RoundLimit != 1:
		return fmt.Errorf("rounds is %d, expected 1 for a query", plan.RoundLimit)
	case len(plan.Delegations)+plan.QueryLimit > 0:
		return errors.New("the query delegates keys or queries, expected neither")
	case query.EvaluatedStudy != 0 && query.EvaluatedModel == wire.Digest{}:
		return fmt.Errorf("the query evaluates study %d, but names no model", query.EvaluatedStudy)
	}
	return cmp.Or(
		checkRange("the query definition's size in bytes", len(query.Definition), 1, MaxQueryDefinitionBytes),
		validateNameSet("workstations", query.Workstations),
	)
}

// validateNameSet requires valid names without a repetition.
func validateNameSet(description string, names []string) error {
	sorted := slices.Sorted(slices.Values(names))
	for index, name := range sorted {
		if err := ValidateName(name); err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
		if index > 0 && sorted[index-1] == name {
			return fmt.Errorf("%s lists %q twice", description, name)
		}
	}
	return nil
}
