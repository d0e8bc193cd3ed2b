package workstation

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

func TestUpdateIsStoredBeforeItCanBeUploaded(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "updates")
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 4)
		client := cluster.newClient(0, Config{UpdateDirectory: directory})
		round := cluster.joinRound(1, client)[0]
		requireValue(0, os.WriteFile(directory, nil, 0o600))
		_, err := round.MaskEncoded(fillOnes)
		if !errors.Is(err, errNotStored) || GetOutcome(err) != OutcomeUnknown {
			t.Fatalf("the error is %v, expected a failure of the disk that is no outcome", err)
		}
		requireValue(0, os.Remove(directory))
		requireValue(round.MaskEncoded(fillOnes))
		path := client.answers.listObligations()[0].path
		_, encoded, err := submission.ParseState(requireValue(os.ReadFile(path)))
		if mode := requireValue(os.Stat(path)).Mode(); err != nil || encoded[0] != 1 || mode != 0o600 {
			t.Errorf("the file has mode %v and values %v (error %v), expected 0600 and ones", mode, encoded, err)
		}
	})
}

func setStateDirectory(t *testing.T, directory string) {
	t.Setenv("XDG_STATE_HOME", directory)
	t.Setenv("LocalAppData", directory)
}

// createUnwritableDirectory returns the path of a regular file, because permissions do not restrict root.
func createUnwritableDirectory(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	requireValue(0, os.WriteFile(path, nil, 0o600))
	return path
}

func TestDefaultConfigKeepsAnOwedAnswerAcrossARestart(t *testing.T) {
	for name, keyDirectory := range map[string]string{"seed": "", "read-only key": createUnwritableDirectory(t)} {
		setStateDirectory(t, t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 4)
			key := NewKeyFromSeed(ledgertest.DeriveSeed(ledgertest.FormatWorkstation(0)))
			key.directory = keyDirectory
			requireValue(cluster.joinRound(1, cluster.connectClient(Config{Key: key}))[0].MaskEncoded(fillOnes))
			owed := cluster.connectClient(Config{Key: key}).answers.listObligations()
			if len(owed) != 1 {
				t.Fatalf("%s: the restarted client has %d obligations, expected 1", name, len(owed))
			}
			requireValue(readUpdateFile(owed[0].path, 1))
			other := cluster.connectClient(Config{Key: NewKeyFromSeed([32]byte{1}), Hospital: "other"})
			if actual := len(other.answers.listObligations()); actual != 0 {
				t.Errorf("%s: another key has %d obligations, expected 0", name, actual)
			}
		})
	}
}

func TestUpdateIsNotMaskedWithoutAWritableDirectory(t *testing.T) {
	setStateDirectory(t, createUnwritableDirectory(t))
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 4)
		key := NewKeyFromSeed(ledgertest.DeriveSeed(ledgertest.FormatWorkstation(0)))
		_, err := cluster.joinRound(1, cluster.connectClient(Config{Key: key}))[0].MaskEncoded(fillOnes)
		if !errors.Is(err, errNotStored) || !strings.Contains(err.Error(), "Config.UpdateDirectory") {
			t.Errorf("the error is %v, expected one that names Config.UpdateDirectory", err)
		}
	})
}

func TestRepeatedDemandIsAFailureOfTheValidator(t *testing.T) {
	question := &submission.Standing{Question: &answer.Question{}}
	disputes := &submission.Standing{Disputes: []*answer.Dispute{{}}}
	for _, test := range []struct {
		sent       protocol.Operation
		standing   *submission.Standing
		isAccepted bool
	}{
		{protocol.GetStanding, question, true},
		{protocol.SubmitAnswer, question, false},
		{protocol.SubmitAnswer, disputes, true},
		{protocol.SubmitRefutations, question, false},
		{protocol.SubmitRefutations, disputes, false},
		{protocol.SubmitRefutations, &submission.Standing{IsReleased: true}, true},
	} {
		err := checkProgress(test.sent, test.standing)
		if (err == nil) != test.isAccepted {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func BenchmarkStoreUpdate(b *testing.B) {
	path := filepath.Join(b.TempDir(), "update")
	encoded := make([]int32, 5_000_000)
	fillOnes(encoded)
	for b.Loop() {
		requireValue(0, updateStore{}.writeFile(path, &submission.Obligation{ParameterCount: len(encoded)}, encoded))
	}
}
