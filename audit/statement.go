package audit

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Period selects the rounds whose result has an agreed time in [From, To). A zero time is no limit.
type Period struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

// RoundRange selects the rounds from FirstRound to LastRound, both included.
type RoundRange struct {
	FirstRound uint64 `json:"first_round,omitzero"`
	LastRound  uint64 `json:"last_round,omitzero"`
}

// Totals counts contributions and their samples by the outcome of their rounds.
type Totals struct {
	PublishedContributions uint64 `json:"published_contributions"`
	AbortedContributions   uint64 `json:"aborted_contributions"`
	PublishedSamples       uint64 `json:"published_samples"`
	AbortedSamples         uint64 `json:"aborted_samples"`
	FailedContributions    uint64 `json:"failed_contributions"`
	FailedSamples          uint64 `json:"failed_samples"`
}

func (totals *Totals) addContribution(outcome string, sampleCount uint32) {
	switch outcome {
	case auditlog.OutcomePublished:
		totals.PublishedContributions++
		totals.PublishedSamples += uint64(sampleCount)
	case auditlog.OutcomeFailed:
		totals.FailedContributions++
		totals.FailedSamples += uint64(sampleCount)
	default:
		totals.AbortedContributions++
		totals.AbortedSamples += uint64(sampleCount)
	}
}

// Credit is what one hospital has contributed to the ended rounds of a period.
type Credit struct {
	Hospital string `json:"hospital"`
	Totals
	// Claim and Findings are as of the statement's checkpoint.
	Claim
	Findings
}

// Statement is the credit of each hospital that is or was a member, sorted by name.
type Statement struct {
	// Study is the name of the only study whose rounds count, or empty.
	Study string `json:"study,omitempty"`
	// Period and RoundRange are zero unless they have selected the rounds.
	Period
	RoundRange
	// IsFinal reports that the round after LastRound has ended.
	// For a period, it reports that a round has ended at or after To, and that no correction of wrong clocks can move
	// it, so no later round can fall in the period. After a gap of over 5 minutes between rounds, that takes as long as
	// the gap, up to 7 days. Under a witness policy, only witnessed rounds count.
	IsFinal bool `json:"final"`
	// Checkpoint is the part of the log that the statement rests on. If IsFinal, it ends with the first such round,
	// so every longer copy of the log gives the same statement. Otherwise it is the directory's checkpoint.
	Checkpoint Checkpoint `json:"checkpoint"`
	Credits    []Credit   `json:"hospitals"`
	// Rounds lists the published rounds of the period that had a norm test.
	Rounds []RoundNorm `json:"rounds,omitempty"`
	// Workstations lists each workstation that is or was enrolled, sorted by hospital and name.
	Workstations []WorkstationCredit `json:"workstations,omitempty"`
}

// ComputeStatement returns the statement of period. It verifies the entries of directory that this user has not
// verified before, and checks the others that it reads against the checkpoint.
func ComputeStatement(ctx context.Context, genesis *Genesis, directory string, period Period) (*Statement, error) {
	return ComputeStudyStatement(ctx, genesis, directory, "", period)
}

// ComputeStudyStatement is ComputeStatement for the rounds of the study with that name or, if it is empty, of all.
func ComputeStudyStatement(
	ctx context.Context, genesis *Genesis, directory, study string, period Period,
) (*Statement, error) {
	period = Period{period.From.UTC(), period.To.UTC()}
	if !period.To.IsZero() && !period.From.Before(period.To) {
		return nil, fmt.Errorf("the period is from %s to %s, expected its start before its end",
			formatTime(period.From), formatTime(period.To))
	}
	return computeStatement(ctx, genesis, directory, Statement{Study: study, Period: period})
}

// ComputeRoundStatement is ComputeStatement for a range of rounds.
func ComputeRoundStatement(
	ctx context.Context, genesis *Genesis, directory string, rounds RoundRange,
) (*Statement, error) {
	return ComputeStudyRoundStatement(ctx, genesis, directory, "", rounds)
}

// ComputeStudyRoundStatement is ComputeStudyStatement for a range of the ledger's rounds.
func ComputeStudyRoundStatement(
	ctx context.Context, genesis *Genesis, directory, study string, rounds RoundRange,
) (*Statement, error) {
	if rounds.FirstRound == 0 || rounds.FirstRound > rounds.LastRound || rounds.LastRound > math.MaxInt64 {
		return nil, fmt.Errorf("the rounds are %d to %d, expected 1 <= first <= last < 2^63",
			rounds.FirstRound, rounds.LastRound)
	}
	return computeStatement(ctx, genesis, directory, Statement{Study: study, RoundRange: rounds})
}

func computeStatement(ctx context.Context, genesis *Genesis, directory string, empty Statement) (*Statement, error) {
	builder := &statementBuilder{
		statement: empty, credits: map[string]*Credit{}, cases: map[caseKey]*caseCredit{},
		hasEvidence: map[uint64]bool{}, workstationTotals: map[string]*Totals{},
	}
	err := replayDirectory(ctx, genesis, directory, nil, func(replay *replay) error {
		if _, err := replay.state.findStudy(cmp.Or(empty.Study, membership.FoundingStudyName)); err != nil {
			return err
		}
		start, end := builder.locatePeriod(replay)
		err := replay.visitEntries(ctx, start, end, builder.visitEntry)
		if !builder.statement.IsFinal {
			builder.completeStatement(replay)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &builder.statement, nil
}

// locatePeriod computes the time of each round, and returns the range of the entries that the statement depends on.
func (builder *statementBuilder) locatePeriod(replay *replay) (start, end int64) {
	builder.times = roundTimes{byRound: []time.Time{time.UnixMilli(replay.genesis.parsed.FoundedUnixMillis)}}
	period := builder.statement.Period
	// A rewrite could replace the results that are not witnessed with a correction.
	results := replay.history.Results
	witnessedCount := replay.genesis.witnessed.countWitnessedResults(results)
	builder.times.addResults(results[:witnessedCount])
	builder.isEndSettled = builder.times.isSettled(builder.times.findFirstRound(period.To))
	builder.times.addResults(results[witnessedCount:])
	builder.firstRound = builder.times.findFirstRound(period.From)
	builder.closingRound = builder.times.findFirstRound(period.To)
	if rounds := builder.statement.RoundRange; rounds.LastRound > 0 {
		builder.firstRound = rounds.FirstRound
		builder.closingRound = rounds.LastRound + 1
		builder.isEndSettled = true
	} else if period.To.IsZero() {
		builder.closingRound = math.MaxUint64
		builder.isEndSettled = false
	}
	start = replay.findOpening(builder.firstRound)
	end = replay.findOpening(builder.closingRound+1) + 1
	if !builder.isEndSettled || !replay.genesis.witnessed.isWitnessed(end) {
		return start, replay.head.Size
	}
	return start, min(end, replay.head.Size)
}

type statementBuilder struct {
	statement Statement
	credits   map[string]*Credit
	cases     map[caseKey]*caseCredit
	// hasEvidence marks the investigated rounds whose workstations gave evidence before their credit.
	hasEvidence       map[uint64]bool
	workstationTotals map[string]*Totals
	// pending holds the contributions of the round in progress.
	pending []*auditlog.Contribution
	// The statement covers the rounds from firstRound to the one before closingRound.
	firstRound, closingRound uint64
	isPeriodOver             bool
	// isEndSettled reports that no correction of the agreed time can move the first round after the period.
	isEndSettled bool
	times        roundTimes
}

func (builder *statementBuilder) visitEntry(replay *replay, entry entry, _ []byte) {
	switch body := entry.body.(type) {
	case *auditlog.Contribution:
		builder.pending = append(builder.pending, body)
	case *auditlog.RoundResult:
		if body.Round >= uint64(len(builder.times.byRound)) {
			return // The segment was replaced after its verification, so visitEntries will find a wrong root.
		}
		builder.isPeriodOver = body.Round >= builder.closingRound
		isSelected := builder.statement.Study == "" || builder.statement.Study == replay.state.getRoundStudy().getName()
		if isSelected && !builder.isPeriodOver && body.Round >= builder.firstRound {
			builder.creditRound(body.Outcome)
			builder.recordNormTest(body)
		}
		builder.pending = builder.pending[:0]
	case *auditlog.RoundOpen:
		// The block that ends a round ends with this entry.
		builder.statement.IsFinal = builder.isPeriodOver && builder.isEndSettled &&
			replay.genesis.witnessed.isWitnessed(replay.tree.Size)
		if builder.statement.IsFinal {
			builder.completeStatement(replay)
		}
	default:
		builder.recordFinding(entry)
	}
}

// getOrCreate returns the value of key, which it adds as a zero value if it is absent.
func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}

func (builder *statementBuilder) creditRound(outcome string) {
	for _, contribution := range builder.pending {
		sampleCount := contribution.SampleCount
		getOrCreate(builder.credits, contribution.Hospital).addContribution(outcome, sampleCount)
		getOrCreate(builder.workstationTotals, contribution.Workstation).addContribution(outcome, sampleCount)
	}
}

func (builder *statementBuilder) completeStatement(replay *replay) {
	builder.statement.Checkpoint = newCheckpoint(auditlog.Head{
		Ledger: replay.head.Ledger, Size: replay.tree.Size, Root: replay.tree.GetRoot(),
	})
	builder.sumUnverifiedCredit()
	builder.statement.Workstations = builder.listWorkstationCredits(replay.state)
	claims := replay.state.listClaims()
	for _, name := range slices.Sorted(maps.Keys(replay.state.Hospitals)) {
		credit := *getOrCreate(builder.credits, name)
		credit.Hospital = name
		credit.Claim = claims[name]
		builder.statement.Credits = append(builder.statement.Credits, credit)
	}
}

// WriteCSV writes a header and one row for each hospital.
func (statement *Statement) WriteCSV(output io.Writer) error {
	writer := bufio.NewWriter(output)
	rangeHeader, rangeCells := statement.formatRange()
	studyHeader, studyCell := statement.formatStudy()
	fmt.Fprintln(writer, "hospital,published_contributions,aborted_contributions,published_samples,aborted_samples,"+
		rangeHeader+",final,checkpoint,failed_contributions,failed_samples,sample_quota,enrolled_samples,"+
		"skipped_contributions,skipped_samples,unverified_contributions,unverified_samples,"+
		"guilty_verdicts,overdue_verdicts,unconfirmed_contributions,unconfirmed_samples"+studyHeader)
	for _, credit := range statement.Credits {
		fmt.Fprintf(writer, "%s,%d,%d,%d,%d,%s,%t,%s,%d,%d,%d,%d,", canonical.FormatTextCell(credit.Hospital),
			credit.PublishedContributions, credit.AbortedContributions, credit.PublishedSamples, credit.AbortedSamples,
			rangeCells, statement.IsFinal, statement.Checkpoint,
			credit.FailedContributions, credit.FailedSamples, credit.SampleQuota, credit.EnrolledSamples)
		fmt.Fprintf(writer, "%d,%d,%d,%d,%d,%d,%d,%d%s\n", credit.SkippedContributions, credit.SkippedSamples,
			credit.UnverifiedContributions, credit.UnverifiedSamples, credit.GuiltyVerdicts, credit.OverdueVerdicts,
			credit.UnconfirmedContributions, credit.UnconfirmedSamples, studyCell)
	}
	return writer.Flush()
}

// formatRange returns the two columns that state which rounds the statement covers.
func (statement *Statement) formatRange() (header, cells string) {
	if statement.LastRound > 0 {
		return "first_round,last_round", fmt.Sprintf("%d,%d", statement.FirstRound, statement.LastRound)
	}
	return "from,to", formatTime(statement.From) + "," + formatTime(statement.To)
}

// formatStudy returns the last column of a study's statement, with its separator.
func (statement *Statement) formatStudy() (header, cell string) {
	if statement.Study == "" {
		return "", ""
	}
	return ",study", "," + canonical.FormatTextCell(statement.Study)
}

func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return canonical.FormatTime(value)
}
