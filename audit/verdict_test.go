package audit

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// runInvestigations returns a cluster whose round 1 is skipped. Hospital 0 is cleared, 1 has a false edge, the
// answers of 2 do not add up, and 3 is overdue. Hospital 4 is overdue too, and is then cleared by a late answer.
func runInvestigations(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 7, 1)
	workstations := cluster.Workstations
	cluster.CheckIn(workstations...)
	cluster.Mask(slices.Concat(workstations[:3], workstations[4:])...)
	workstations[3].MaskGarbage()
	cluster.Upload(workstations...)
	cluster.WaitForResult(workstations[0])
	workstations[1].Respondent.AnswerWithFalseEdges(0)
	clear(workstations[2].Respondent.Plaintext)
	workstations[2].Respondent.AnswerUntilReleased()
	late := workstations[4].Respondent
	workstations[4].Respondent = nil
	others := slices.Concat(workstations[:1], workstations[3:])
	cluster.RunRound(others...)
	for _, workstation := range others {
		workstation.Respondent.AnswerUntilReleased()
	}
	cluster.RunFor(2 * nodetest.PhaseTimeout)
	late.AnswerUntilReleased()
	cluster.RunFor(20 * nodetest.Latency)
	return cluster
}

func copyClusterLog(t *testing.T, cluster *nodetest.Cluster) (directory string, log []byte) {
	source := cluster.Validators[0]
	lines := source.Call(source.Key, protocol.Request{Operation: protocol.GetEntries, End: math.MaxInt64}).Entries
	checkpoint := source.Call(source.Key, protocol.Request{Operation: protocol.GetCheckpoint}).Checkpoint
	directory = t.TempDir()
	writeTestFile(t, directory, entriesFileName, joinLines(lines))
	writeTestFile(t, directory, checkpointFileName, []byte(checkpoint))
	return directory, joinLines(lines)
}

func TestVerdictsOfRealValidators(t *testing.T) {
	t.Parallel()
	cluster := runInvestigations(t)
	genesis := &Genesis{parsed: cluster.Genesis}
	directory, log := copyClusterLog(t, cluster)
	report, err := Verify(t.Context(), genesis, directory)
	requireSuccess(t, err)
	if report.SkippedRoundCount != 1 || report.GuiltyVerdictCount != 2 || report.OverdueVerdictCount != 2 {
		t.Errorf("report is %+v, expected 1 skipped round and 2 verdicts of each kind", report)
	}
	requireFindings(t, genesis, directory)
	requireForgeriesAreDetected(t, genesis, log)
}

// Hospital 0 commits to a false edge with workstation 3, which answers late.
func TestCreditIsUnverifiedWhileAnEdgeIsUnconfirmed(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) { settings.InvestigationInterval = 1 })
	requireUnverifiedCounts := func(expected ...uint64) {
		t.Helper()
		cluster.RunFor(20 * nodetest.Latency)
		directory, _ := copyClusterLog(t, cluster)
		statement, err := ComputeStatement(t.Context(), &Genesis{parsed: cluster.Genesis}, directory, Period{})
		requireSuccess(t, err)
		var actual []uint64
		for _, credit := range statement.Credits {
			actual = append(actual, credit.UnverifiedContributions)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("unverified contributions are %v, expected %v", actual, expected)
		}
	}
	workstations := cluster.Workstations
	cluster.RunRound(workstations...)
	workstations[1].Respondent.AnswerUntilReleased()
	workstations[2].Respondent.AnswerUntilReleased()
	workstations[0].Respondent.AnswerWithFalseEdges(3)
	requireUnverifiedCounts(1, 1, 1, 1)
	late := workstations[3].Respondent
	late.SendRequest(late.BuildRequest(late.FetchStanding()))
	requireUnverifiedCounts(1, 1, 1, 1) // The dispute is open.
	late.AnswerUntilReleased()
	requireUnverifiedCounts(1, 0, 0, 0)
}

func requireFindings(t *testing.T, genesis *Genesis, directory string) {
	statement, err := ComputeStatement(t.Context(), genesis, directory, Period{})
	requireSuccess(t, err)
	var output strings.Builder
	requireSuccess(t, statement.WriteCSV(&output))
	rows := strings.Split(output.String(), "\n")
	for index, expected := range []string{
		",skipped_samples,unverified_contributions,unverified_samples,guilty_verdicts,overdue_verdicts," +
			"unconfirmed_contributions,unconfirmed_samples",
		",1,10,1,10,0,0,1,10", ",1,10,1,10,1,0,0,0", ",1,10,1,10,1,0,0,0", ",1,10,1,10,0,1,0,0", ",1,10,1,10,0,1,1,10",
	} {
		if !strings.HasSuffix(rows[index], expected) {
			t.Errorf("row %d is %q, expected it to end with %q", index, rows[index], expected)
		}
	}
	rounds := statement.Rounds
	if len(rounds) != 2 || !rounds[0].IsSkipped || rounds[0].AggregateNorm <= rounds[0].NormBudget ||
		rounds[1].IsSkipped || rounds[1].NormLimit == "" {
		t.Errorf("rounds are %+v, expected a skipped one and an applied one", rounds)
	}
}

// requireForgeriesAreDetected applies only the rules, as for a log that a faulty quorum has signed.
func requireForgeriesAreDetected(t *testing.T, genesis *Genesis, log []byte) {
	for _, test := range []struct{ pattern, replacement, expectedText string }{
		{`"hospital-1","verdict"`, `"hospital-0","verdict"`, "does not support the verdict"},
		{`"hospital-2","verdict"`, `"hospital-5","verdict"`, "does not support the verdict"},
		{`"hospital-2","verdict"`, `"hospital-1","verdict"`, "does not support the verdict"},
		{`"hospital-3","verdict"`, `"hospital-5","verdict"`, "does not support the verdict"},
		{`"missing_count":1`, `"missing_count":2`, "does not support the verdict"},
		{`.*"type":"refutation".*\n`, ``, "does not support the verdict"},
		{`"verdict"(,"round":1,"hospital":"hospital-2")`, `"clearance"$1`, "do not add up"},
		{`"verdict"(,"round":1,"hospital":"hospital-3")`, `"clearance"$1`, "incomplete"},
		{`.*"false_edge".*\n`, ``, "not all with guilty hospitals"},
		{`("type":"refutation".*"commitment":")........`, `${1}00000000`, "the evidence gives commitment"},
		{`("evidence":"[^"]*)[^"]{8}([^"]{8}")`, `${1}AAAAAAAA$2`, "has not proven its shared point"},
		{`"seed":"........`, `"seed":"00000000`, "not of this edge"},
		{`.*"type":"answer".*\n`, `$0$0`, "owes no answer"},
		{`"trigger":"skipped"`, `"trigger":"sampled"`, "the trigger of round 1"},
		{`.*"type":"hospital_sketch".*"hospital-6".*\n`, ``, "lacks the sketch"},
		{`.*"type":"(investigation|hospital_sketch)".*\n`, ``, "round 1 has no investigation"},
		{`"aggregate_norm":\d+`, `"aggregate_norm":1`, "is skipped with aggregate_norm 1"},
	} {
		forged := regexp.MustCompile(test.pattern).ReplaceAll(log, []byte(test.replacement))
		if err := applyRules(genesis, forged); err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("replacing %s gives error %v, expected %q", test.pattern, err, test.expectedText)
		}
	}
}

func applyRules(genesis *Genesis, log []byte) error {
	state := newLedgerState(genesis)
	for line := range bytes.Lines(log) {
		parsed, err := parseEntry(line)
		if err == nil {
			err = state.applyEntry(parsed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
