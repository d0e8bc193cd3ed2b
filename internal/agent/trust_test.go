package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/workstation"
)

// All validators return to their data from after round 1, so only a workstation still knows of round 2.
func TestAgentStopsWhenTheLedgerLosesItsReceipt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		runRound := func(round uint64) {
			var stopAgents []func()
			var uploads sync.WaitGroup
			for index := range hospitalCount {
				options := Options{Directory: cluster.getDirectory(index), LastRound: round, Stderr: io.Discard}
				options.listen = cluster.newTrainerListener(index)
				stopAgents = append(stopAgents, cluster.startInBackground(func(ctx context.Context) error {
					return Run(ctx, options)
				}))
				trainer := cluster.newSocketClient(index)
				uploads.Go(func() {
					// The record below shows any failure.
					_, _, _ = trainer.fetchTask(t.Context(), round-1)
					_, _ = trainer.sendUpdate(t.Context(), round, encodeModel("", float64(round), float64(index)))
				})
			}
			uploads.Wait()
			for index, stopAgent := range stopAgents {
				cluster.waitForRecord(index, round, workstation.OutcomeFinalized, "")
				stopAgent()
			}
		}
		copyDirectory := func(source, destination string) {
			requireNoError(t, os.RemoveAll(destination))
			requireNoError(t, exec.Command("cp", "-Rp", source, destination).Run())
		}
		copyConsortium := func(source, destination string) {
			for _, stopValidator := range cluster.stopValidators {
				stopValidator()
			}
			copyDirectory(source, destination)
			for index := range hospitalCount {
				cluster.startValidator(index)
			}
		}
		backup := filepath.Join(t.TempDir(), "backup")
		observer := Directory(filepath.Join(t.TempDir(), "observer"))
		runRound(1)
		copyConsortium(cluster.layout.Directory, backup)
		runRound(2)
		copyDirectory(string(cluster.getDirectory(0)), string(observer))
		copyConsortium(backup, cluster.layout.Directory)
		runRound(2)

		// The second pass has only the records, like a directory of format version 1.
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), longTimeout/4)
			err := Run(ctx, Options{
				Directory:   observer,
				StudyConfig: StudyConfig{Command: []string{"true"}},
				Stdout:      io.Discard, Stderr: io.Discard,
			})
			cancel()
			_, isConflict := errors.AsType[*workstation.ConflictError](err)
			if !isConflict || !strings.Contains(err.Error(), "receipt of round 2") {
				t.Fatalf("Run returns %v, expected a conflict with the receipt of round 2", err)
			}
			record, err := observer.LoadRecord(2)
			requireNoError(t, err)
			content, err := os.ReadFile(observer.getConflictPath())
			requireNoError(t, err)
			var evidence auditlog.Conflict
			requireNoError(t, json.Unmarshal(content, &evidence))
			expected := auditlog.Proof{Text: record.Receipt.Proof}.GetCheckpoint()
			if evidence.OwnCheckpoint != expected {
				t.Fatalf("the evidence has checkpoint %q, expected %q", evidence.OwnCheckpoint, expected)
			}
			requireNoError(t, errors.Join(os.Remove(observer.getTrustPath()), os.Remove(observer.getConflictPath())))
		}
	})
}

// The agent has confirmed no epoch yet, so it polls all validators before it uses one.
func TestAgentThatStartsWithoutItsOwnValidatorIsCredited(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		cluster.applyChange(governance.Change{Kind: governance.ResumeTraining})
		cluster.firewalls[0].AllowedAddresses = cluster.addresses
		cluster.stopValidators[0]()
		for index := range hospitalCount {
			cluster.startTrainingAgent(index)
		}
		cluster.waitForCredit(0)
	})
}
