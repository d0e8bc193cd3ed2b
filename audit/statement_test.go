package audit

import (
	"encoding/csv"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire/canonical"
)

func formatStatement(t *testing.T, log *testLog, period Period) string {
	statement, err := ComputeStatement(t.Context(), log.genesis, log.writeDirectory(t), period)
	requireSuccess(t, err)
	var output strings.Builder
	requireSuccess(t, statement.WriteCSV(&output))
	return output.String()
}

func TestStatementCountsEndedRoundsOfHalfOpenPeriod(t *testing.T) {
	log := newGovernedLog(newDatedGenesis())
	longerLog := log.cloneLog().endRound(auditlog.OutcomeAborted).openRound()
	round2Time, round3Time := testStartTime.Add(2*time.Hour), testStartTime.Add(3*time.Hour)
	for period, expected := range map[Period]string{
		{}: "'=new,site 1 0 100 0 false|hospital-0 3 1 300 100 false|hospital-1 1 1 100 100 " +
			"false|hospital-2 2 0 200 0 false|hospital-3 0 0 0 0 false",
		{To: round2Time}: "'=new,site 0 0 0 0 true|hospital-0 2 0 200 0 true|hospital-1 1 0 100 0 " +
			"true|hospital-2 1 0 100 0 true|hospital-3 0 0 0 0 true",
		{round2Time, round3Time}: "'=new,site 0 0 0 0 true|hospital-0 0 1 0 100 true|hospital-1 0 1 0 100 " +
			"true|hospital-2 0 0 0 0 true|hospital-3 0 0 0 0 true",

		{
			round3Time, round3Time.Add(1),
		}: "'=new,site 1 0 100 0 false|hospital-0 1 0 100 0 false|hospital-1 0 0 0 0 false|hospital-2 1 0 100 0 " +
			"false|hospital-3 0 0 0 0 false",
	} {
		copied := log
		if period.To.Equal(round3Time) {
			copied = longerLog // Rounds are an hour apart, so a statement is final one round after its closing round.
		}
		records, err := csv.NewReader(strings.NewReader(formatStatement(t, copied, period))).ReadAll()
		requireSuccess(t, err)
		var rows []string
		for _, record := range records[1:] {
			rows = append(rows, strings.Join(record[:5], " ")+" "+record[slices.Index(records[0], "final")])
		}
		if actual := strings.Join(rows, "|"); actual != expected {
			t.Errorf("period %v:\n  actual %s\nexpected %s", period, actual, expected)
		}
	}
	_, err := ComputeStatement(t.Context(), log.genesis, log.writeDirectory(t), Period{round2Time, round2Time})
	requireError(t, err, nil, "expected its start before its end")
}

func TestFinalStatementIsIdenticalForLongerLog(t *testing.T) {
	citedLog := newTestLog(newDatedGenesis()).publishRound(0, 1).publishRound(2)
	shortLog := citedLog.cloneLog().publishRound(1)
	longLog := shortLog.cloneLog().sealRoster(3).endRound(auditlog.OutcomePublished)
	longLog.appendEntry(auditlog.Hospital{
		Header: longLog.newHeader(auditlog.TypeHospital), Hospital: "later",
	}).openRound()
	slices.Reverse(longLog.signers)
	end := testStartTime.Add(90 * time.Minute)
	expected := formatStatement(t, shortLog, Period{To: end})
	if actual := formatStatement(t, longLog, Period{To: end.In(time.FixedZone("", 3600))}); actual != expected {
		t.Errorf("statement is\n%s\nexpected\n%s", actual, expected)
	}
	citation := strings.Join(strings.Split(citedLog.signCheckpoint(), "\n")[:3], " ")
	if !strings.HasSuffix(expected, ","+citation+",0,0,200,200,0,0,0,0,0,0,0,0\n") {
		t.Errorf("statement is\n%s\nexpected it to cite %s", expected, citation)
	}
}

func TestRoundStatementEqualsThatOfThePeriodOfItsRounds(t *testing.T) {
	log := newTestLog(newDatedGenesis()).publishRound(0, 1).publishRound(2).publishRound(1).publishRound(0).
		publishRound(3)
	directory := log.writeDirectory(t)
	getTime := func(round uint64) time.Time { return testStartTime.Add(time.Duration(round) * time.Hour) }
	for rounds, isFinal := range map[RoundRange]bool{
		{1, 1}: true, {2, 3}: true, {1, 4}: true, {3, 5}: false, {5, 99}: false, {98, 99}: false,
	} {
		actual, err := ComputeRoundStatement(t.Context(), log.genesis, directory, rounds)
		requireSuccess(t, err)
		period := Period{getTime(rounds.FirstRound), getTime(rounds.LastRound + 1)}
		expected, err := ComputeStatement(t.Context(), log.genesis, directory, period)
		requireSuccess(t, err)
		if !slices.Equal(actual.Workstations, expected.Workstations) || actual.IsFinal != isFinal ||
			expected.IsFinal && actual.Checkpoint != expected.Checkpoint {
			t.Errorf("rounds %v give %+v, expected %+v and final=%t", rounds, actual, expected, isFinal)
		}
	}
	for _, rounds := range []RoundRange{{0, 0}, {0, 3}, {3, 2}, {1, math.MaxUint64}} {
		_, err := ComputeRoundStatement(t.Context(), log.genesis, directory, rounds)
		requireError(t, err, nil, "expected 1 <= first <= last")
	}
}

func TestNamesStayTextInSpreadsheet(t *testing.T) {
	for name, expected := range map[string]string{
		"Hôpital Nord": "Hôpital Nord",
		"=1+1":         "'=1+1",
		"+1":           "'+1",
		"-1":           "'-1",
		"@SUM(A1)":     "'@SUM(A1)",
		"＝1":           "'＝1",
		"007":          "'007",
		"'=1+1":        "''=1+1",
		"a,=1":         `"a,=1"`,
		"a;=1":         `"a;=1"`,
		`a",=1`:        `"a"",=1"`,
		"北京":           "北京",
		"\U0002ebf0":   "'\U0002ebf0",
	} {
		if actual := canonical.FormatTextCell(name); actual != expected {
			t.Errorf("the cell of %q is %q, expected %q", name, actual, expected)
		}
	}
}

func TestFailedRoundKeepsItsCredits(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).sealRoster(0, 1).endRound(auditlog.OutcomeFailed).openRound()
	report, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	if report.FailedRoundCount != 1 || report.AbortedRoundCount != 0 || report.ContributionCount != 2 {
		t.Errorf("report is %+v, expected 1 failed round with 2 contributions", report)
	}
	row := strings.Split(formatStatement(t, log, Period{}), "\n")[1]
	if !strings.HasPrefix(row, "hospital-0,0,0,0,0,") || !strings.HasSuffix(row, ",1,100,200,200,0,0,0,0,0,0,0,0") {
		t.Errorf("row is %q, expected only failed_contributions=1 and failed_samples=100", row)
	}
}

func TestStatementByWorkstation(t *testing.T) {
	log := newGovernedLog(newTestGenesis(5))
	statement, err := ComputeStatement(t.Context(), log.genesis, log.writeDirectory(t), Period{})
	requireSuccess(t, err)
	var output strings.Builder
	requireSuccess(t, statement.WriteWorkstationCSV(&output))
	records, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
	requireSuccess(t, err)
	var actual []string
	for _, record := range records[1:] {
		actual = append(actual, strings.Join(record[:8], " "))
	}
	expected := []string{
		"'=new,site joiner 1 0 0 100 0 0",
		"hospital-0 workstation-0 2 1 0 200 100 0",
		"hospital-0 workstation-4 1 0 0 100 0 0",
		"hospital-1 workstation-1 1 1 0 100 100 0",
		"hospital-2 workstation-2 2 0 0 200 0 0",
		"hospital-3 workstation-3 0 0 0 0 0 0",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("rows are %q, expected %q", actual, expected)
	}
}
