package demo

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/workstation"
)

// attackRound is the round in which the malicious workstation sends garbage.
const attackRound = 2

// submitGarbage uploads random 30-bit values. The library refuses those, so they replace zeros after its check, and
// before the upload masks them. The client has stored the zeros, and so answers with a valid proof for a false update.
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
		buffer[index] = int32(rand.Uint32()) >> 2
	}
	return update.Submit(ctx)
}

func (member *member) waitForAnswers(ctx context.Context) error {
	return member.client.WaitForAnswers(ctx)
}

// followInvestigation has all workstations answer for round, prints the verdicts and stops those of guilty hospitals.
// Unlike real workstations they answer before the next round, whose deadline leaves no time for that on shared cores.
func (fleet *fleet) followInvestigation(ctx context.Context, round uint64, output io.Writer) error {
	fleet.progress.startStep(fmt.Sprintf("round %d: answering the investigation", round), len(fleet.members))
	err := fleet.runStep(ctx, step{"answering", trainersPerCore * runtime.GOMAXPROCS(0), (*member).waitForAnswers})
	if err != nil {
		return err
	}
	findings, err := waitForFindings(ctx, fleet.layout, round)
	if err != nil {
		return err
	}
	fleet.progress.clearLine()
	fmt.Fprintf(output, "       Investigation: workstations prove their norms in zero knowledge, and %d hospitals are "+
		"cleared.\n", findings.clearedCount)
	var expectedNames []string
	attacker := fleet.members[len(fleet.members)-1]
	if attacker.isMalicious {
		expectedNames = []string{localcluster.GetHospitalName(attacker.hospital)}
	}
	if !slices.Equal(findings.guiltyNames, expectedNames) {
		return fmt.Errorf("the guilty hospitals are %v, expected %v", findings.guiltyNames, expectedNames)
	}
	if attacker.isMalicious {
		fmt.Fprintf(output, "       %s is found guilty and suspended. Its %s sent garbage and answered for zeros.\n",
			findings.guiltyNames[0], localcluster.GetWorkstationName(len(fleet.members)-1))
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
