package workstation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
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
		path := client.answers.store.getPath(1)
		_, encoded, err := submission.ParseState(requireValue(os.ReadFile(path)))
		if mode := requireValue(os.Stat(path)).Mode(); err != nil || encoded[0] != 1 || mode != 0o600 {
			t.Errorf("the file has mode %v and values %v (error %v), expected 0600 and ones", mode, encoded, err)
		}
	})
}

func TestUnwritableDefaultDirectoryKeepsTheUpdateInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 4)
		client := cluster.newClient(0, Config{})
		client.answers.store.directory = filepath.Join(t.TempDir(), "updates")
		requireValue(0, os.WriteFile(client.answers.store.directory, nil, 0o600))
		requireValue(cluster.joinRound(1, client)[0].MaskEncoded(fillOnes))
		if client.answers.listObligations()[0].update == nil {
			t.Error("the obligation has no update, expected one in memory")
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
	store := updateStore{directory: b.TempDir()}
	encoded := make([]int32, 5_000_000)
	fillOnes(encoded)
	for b.Loop() {
		requireValue(0, store.writeFile(&submission.Obligation{ParameterCount: len(encoded)}, encoded))
	}
}
