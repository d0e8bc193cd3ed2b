package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/workstation"
)

// attackRound is the first round in which the malicious workstation sends garbage. It goes on until it is caught.
const attackRound = 2

// submitGarbage uploads random 30-bit values. The library refuses those, so they replace zeros after its check, and
// before the upload masks them. Two mask layers follow the update in the same buffer. Each claims half of the
// garbage, which gives a valid proof and two false commitments.
func (member *member) submitGarbage(ctx context.Context) (*workstation.Receipt, error) {
	_, err := member.round.WaitForRoster(ctx)
	if err != nil {
		return nil, err
	}
	var buffer []int32
	update, err := member.round.MaskEncoded(func(encoded []int32) { buffer = encoded })
	if err != nil {
		return nil, err
	}
	defer update.Release()
	for index := range buffer {
		half := int32(rand.Uint32() >> 3)
		buffer[index] = 2 * half
		for layer := range slices.Chunk(buffer[len(buffer):cap(buffer)], len(buffer)) {
			layer[index] = half
		}
	}
	return update.Submit(ctx)
}

// followInvestigation prints the verdicts on round, and stops the workstations of guilty hospitals.
func (fleet *fleet) followInvestigation(ctx context.Context, round uint64, output io.Writer) error {
	fleet.progress.startStep(fmt.Sprintf("round %d: investigating", round), 0)
	guiltyNames, err := waitForVerdicts(ctx, fleet.layout, round)
	if err != nil {
		return err
	}
	fleet.progress.clearLine()
	fmt.Fprintln(output, "       Investigation: validators open one mask layer and check its commitments.")
	var expectedNames []string
	attacker := fleet.members[len(fleet.members)-1]
	if attacker.isMalicious {
		expectedNames = []string{localcluster.GetHospitalName(attacker.hospital)}
	}
	if !slices.Equal(guiltyNames, expectedNames) {
		return fmt.Errorf("the guilty hospitals are %v, expected %v", guiltyNames, expectedNames)
	}
	if attacker.isMalicious {
		fmt.Fprintf(output, "       %s is found guilty and suspended. Its %s hid garbage in a false commitment.\n",
			guiltyNames[0], localcluster.GetWorkstationName(len(fleet.members)-1))
		fleet.removeHospital(attacker.hospital)
	}
	return nil
}

func (fleet *fleet) removeHospital(hospital int) {
	var remaining []*member
	for _, member := range fleet.members {
		if member.hospital == hospital {
			member.client.Close()
		} else {
			remaining = append(remaining, member)
		}
	}
	fleet.members = remaining
}

// logPollInterval applies while validator 0 lacks a checkpoint that others have served to their workstations.
const logPollInterval = 200 * time.Millisecond

// waitForVerdicts reads the verified log as the auditor, until the investigation of round has ended.
func waitForVerdicts(ctx context.Context, layout localcluster.Layout, round uint64) (guiltyNames []string, err error) {
	client, err := layout.NewAuditorClient(0, checkInTimeout)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	hasEnded := false
	visitEntry := func(text []byte) error {
		var entry auditlog.Verdict // It has the header of the other type too.
		if json.Unmarshal(text, &entry) == nil && entry.Round == round {
			hasEnded = hasEnded || entry.Type == auditlog.TypeInvestigationEnd
			if entry.Type == auditlog.TypeVerdict {
				guiltyNames = append(guiltyNames, entry.Hospital)
			}
		}
		return nil
	}
	for frontier := new(auditlog.Frontier); ; time.Sleep(logPollInterval) {
		_, head, err := client.GetCheckpoint(ctx)
		if err == nil {
			err = client.ScanEntries(ctx, frontier, head, visitEntry)
		}
		if err != nil || hasEnded {
			return guiltyNames, err
		}
	}
}
