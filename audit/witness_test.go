package audit

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/keyfile"
)

// deriveWitnessKey returns the same key for each call with one name.
func deriveWitnessKey(t testing.TB, name string) (verifierKey string) {
	return renameWitnessKey(t, name, name)
}

// testCosigner is a note.Signer with a fixed clock.
type testCosigner struct {
	note.Verifier
	signedAt time.Time
}

func (cosigner testCosigner) Sign(text []byte) ([]byte, error) {
	seconds := uint64(cosigner.signedAt.Unix())
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", seconds, text)
	signature := ed25519.Sign(deriveKey(cosigner.Name()).GetEd25519(), message)
	return append(binary.BigEndian.AppendUint64(nil, seconds), signature...), nil
}

func getTestHour(hour int) time.Time { return testStartTime.Add(time.Duration(hour) * time.Hour) }

func (log *testLog) cosignHead(t *testing.T, hour int, witness string) witnessedFile {
	return log.cosignHeadAt(t, getTestHour(hour).Unix(), witness)
}

// newTwoOfThreePolicy has the witnesses a, b and c.
func newTwoOfThreePolicy(t *testing.T, urls [3]string) *WitnessPolicy {
	text := "# Two of three\r\n"
	for index, name := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("witness\t%s %s %s\r\n", name, deriveWitnessKey(t, name), urls[index])
	}
	policy, err := ParseWitnessPolicy([]byte(text + "group inner 2 a b c\ngroup outer all inner\n\nquorum outer"))
	requireSuccess(t, err)
	return policy
}

func (log *testLog) requireWitnesses(t *testing.T, notBeforeHour int, files ...witnessedFile) (*Genesis, error) {
	options := WitnessOptions{newTwoOfThreePolicy(t, [3]string{}), map[string][]byte{}, getTestHour(notBeforeHour)}
	for index, file := range files {
		options.Files[fmt.Sprint("file-", index)] = auditlog.FormatEntry(file)
	}
	return log.genesis.RequireWitnesses(options)
}

func TestVerifyUnderWitnessPolicy(t *testing.T) {
	first := newTestLog(newTestGenesis(8)).publishRound(0)
	second := first.cloneLog().publishRound(1)
	log := second.cloneLog().publishRound(2)
	longer := log.cloneLog().publishRound(3)
	// The discarded history has a change of validators that the verified log lacks.
	discarded := first.cloneLog().sealRoster(5).endRound(auditlog.OutcomePublished).startEpoch(laterValidators...)
	discarded.sealRoster()
	byA, byB := log.cosignHead(t, 3, "a"), log.cosignHead(t, 3, "b")
	type files = []witnessedFile
	for name, test := range map[string]struct {
		files        files
		expected     error
		expectedSize int
	}{
		"whole log":            {files{byA, byB}, nil, len(log.entries)},
		"unequal sizes":        {files{byA, second.cosignHead(t, 3, "c")}, nil, len(second.entries)},
		"one witness twice":    {files{byA, byA}, ErrIncomplete, 0},
		"old cosignature":      {files{byA, log.cosignHead(t, 2, "b")}, ErrIncomplete, 0},
		"old head":             {files{byA, first.cosignHead(t, 3, "b")}, ErrIncomplete, 0},
		"head beyond the copy": {files{byA, byB, longer.cosignHead(t, 3, "c")}, ErrIncomplete, 0},
		"old contradiction":    {files{byA, byB, discarded.cosignHead(t, 0, "c")}, ErrFork, 0},
	} {
		genesis, err := log.requireWitnesses(t, 3, test.files...)
		requireSuccess(t, err)
		report, err := Verify(t.Context(), genesis, log.writeDirectory(t))
		if !errors.Is(err, test.expected) || err == nil && report.WitnessedEntryCount != int64(test.expectedSize) {
			t.Errorf("%s: report is %+v with error %v, expected %d witnessed entries and %v",
				name, report, err, test.expectedSize, test.expected)
		}
	}
}

func TestNobodyInventsAWitnessedHead(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).publishRound(0)
	unsigned := newTestLog(log.genesis).publishRound(1)
	unsigned.signers = unsigned.signers[:1]
	mismatched := newTestLog(log.genesis).cosignHead(t, 1, "a")
	mismatched.Checkpoint = log.signCheckpoint()
	for expectedText, file := range map[string]witnessedFile{
		"1 validators signed":  unsigned.cosignHead(t, 1, "a"),
		"no valid cosignature": mismatched,
		"of the policy":        log.cosignHead(t, 1, "unknown"),
		"wrong genesis file":   newTestLog(newTestGenesis(4)).cosignHead(t, 1, "a"),
	} {
		_, err := log.requireWitnesses(t, 1, file)
		requireError(t, err, nil, expectedText)
	}
}

func TestStatementIsFinalOnlyOnceWitnessed(t *testing.T) {
	first := newTestLog(newDatedGenesis()).publishRound(0)
	second := first.cloneLog().publishRound(1)
	log := second.cloneLog().publishRound(2)
	for witnessed, expected := range map[*testLog]bool{first: false, second: false, log: true} {
		genesis, err := log.requireWitnesses(t, 2, witnessed.cosignHead(t, 2, "a"), witnessed.cosignHead(t, 2, "b"))
		requireSuccess(t, err)
		statement, err := ComputeStatement(t.Context(), genesis, log.writeDirectory(t), Period{To: getTestHour(2)})
		requireSuccess(t, err)
		if statement.IsFinal != expected {
			t.Errorf("IsFinal is %t with %d witnessed entries", statement.IsFinal, len(witnessed.entries))
		}
	}
}

func TestInvalidWitnessPolicy(t *testing.T) {
	key := deriveWitnessKey(t, "a")
	first := "witness a " + key + "\n"
	for text, expectedText := range map[string]string{
		first:                             "no line 'quorum",
		first + "quorum none":             `line 2: quorum is "none"`,
		first + "quorum a\nquorum a":      "line 3",
		first + "witness b " + key:        "the key of an earlier one",
		first + "group a any a":           "already defined",
		first + "group g 2 a a":           "in no group yet",
		first + "group g any g":           "an earlier line",
		first + "group g 0 a":             "threshold",
		first + "group g 2 a":             "threshold",
		"witness a b" + key:               "does not match its ID",
		"witness a 1234":                  "NAME+ID+BASE64",
		"witness a " + key + " localhost": "https://",
	} {
		_, err := ParseWitnessPolicy([]byte(text))
		requireError(t, err, nil, expectedText)
	}
}

// TestSubmitWithOneFaultyWitness covers the responses that the stock witness in cmd/fedledger's test does not give.
func TestSubmitWithOneFaultyWitness(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	keyDirectory := t.TempDir()
	_, err := keyfile.CreateIdentity(keyDirectory)
	requireSuccess(t, err)
	startWitness := func(status int, body string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", "/redirected")
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	_, byA, _ := strings.Cut(log.cosignHead(t, 4, "a").CosignedCheckpoint, "\n\n")
	_, byB, _ := strings.Cut(log.cosignHead(t, 4, "b").CosignedCheckpoint, "\n\n")
	urls := [3]string{startWitness(http.StatusOK, byA), startWitness(http.StatusOK, byB)}
	for _, test := range []struct {
		status             int
		body, expectedText string
		expected           error
	}{
		{http.StatusOK, byA, "no cosignature verifies", nil},
		{http.StatusTemporaryRedirect, "", "status 307", nil},
		{http.StatusConflict, "-1\n", "status 409", nil},
		{http.StatusConflict, "1000\n", "", ErrRollback},
		{http.StatusConflict, fmt.Sprintln(len(log.entries)), "", ErrFork},
	} {
		urls[2] = startWitness(test.status, test.body)
		directory := log.writeDirectory(t)
		result, err := SubmitCheckpoint(t.Context(), log.genesis, directory, keyDirectory, newTwoOfThreePolicy(t, urls))
		_, statError := os.Stat(filepath.Join(directory, witnessedFileName))
		if !errors.Is(err, test.expected) || (statError == nil) != (err == nil) ||
			err == nil && !strings.Contains(result.Failures["c"], test.expectedText) {
			t.Errorf("%+v: result is %+v with error %v; %s: %v", test, result, err, witnessedFileName, statError)
		}
	}
}
