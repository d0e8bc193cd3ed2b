package audit

import (
	"bytes"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Validators of format 2 wrote the log. Its round 1 is skipped. Hospital 0 is cleared, 1 has a false edge, the
// answers of 2 do not add up, and 3 is overdue. Hospital 4 is overdue too, and is then cleared by a late answer.
func TestVerdictsOfFormat2(t *testing.T) {
	t.Parallel()
	const directory = "testdata/format-2-verdicts"
	genesis, err := ParseGenesis(readTestFile(t, filepath.Join(directory, "genesis.json")))
	requireSuccess(t, err)
	log := readTestFile(t, filepath.Join(directory, entriesFileName))
	report, err := Verify(t.Context(), genesis, directory)
	requireSuccess(t, err)
	if report.SkippedRoundCount != 1 || report.GuiltyVerdictCount != 2 || report.OverdueVerdictCount != 2 {
		t.Errorf("report is %+v, expected 1 skipped round and 2 verdicts of each kind", report)
	}
	requireFindings(t, genesis, directory)
	requireForgeriesAreDetected(t, genesis, log)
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
