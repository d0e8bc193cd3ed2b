package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/monitor"
)

const standbyKeys = `"standby_gateways":true,"rounds":3,"check_in_timeout_s":60,"submit_timeout_s":60,
	"arrival":{"distribution":"uniform","spread_s":0.2},
	"expect":{"outcomes":["published","published","published"],"max_uncredited":0},`

func TestStandbyFaultsCostNoCredit(t *testing.T) {
	const deadValidator = `{"kind":"kill","validators":[1],"round":1,"phase":"check_in","delay_s":0},`
	faultsByName := map[string]string{
		"silent validator": `{"kind":"silent","validators":[0],"round":2,"phase":"submit","delay_s":0.1}`,
		"lying validator":  `{"kind":"corrupt_data","validators":[0],"round":1,"phase":"check_in","delay_s":0}`,
		"withholding validator": `
			{"kind":"withhold_data","validators":[0],"round":1,"phase":"submit","delay_s":0}`,
		"race": `
			{"kind":"pause","validators":[1],"round":2,"phase":"submit","delay_s":0.2,"duration_s":1.1}`,
		"partition": `
			{"kind":"partition","validators":[1],"round":2,"phase":"submit","delay_s":0,"duration_s":2}`,
		"both restart": `
			{"kind":"kill","validators":[1],"standbys":[1],"round":1,"phase":"submit","delay_s":0.1,"duration_s":0.5},
			{"kind":"kill","validators":[2],"standbys":[2],"round":2,"phase":"check_in","delay_s":0,"duration_s":0.5},
			{"kind":"kill","validators":[3],"standbys":[3],"round":2,"phase":"recovery","delay_s":0,"duration_s":0.5}`,
		"standby restarts": deadValidator + `
			{"kind":"kill","standbys":[1],"round":1,"phase":"recovery","delay_s":0,"duration_s":0.2},
			{"kind":"wipe_disk","standbys":[1],"round":2,"phase":"submit","delay_s":0.1,"duration_s":0.2},
			{"kind":"kill","standbys":[1],"round":3,"phase":"check_in","delay_s":0,"duration_s":0.2}`,
	}
	for name, faults := range faultsByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures, _ := runScenario(t, standbyKeys+`"firewall":"drop","validator_faults":[`+faults+`]`)
			if last := figures.Rounds[2]; last.ModelDownloadSeconds <= 0 || last.MaxStandbyRSSBytes == 0 {
				t.Errorf("the last round is %+v, expected a model download and a standby's memory", last)
			}
		})
	}
}

func TestRunEndsWithAStandbyBehindALastingPartition(t *testing.T) {
	t.Parallel()
	figures, _ := runScenario(t, `"standby_gateways":true,"submit_timeout_s":6,
		"validator_faults":[{"kind":"partition","validators":[1],"round":1,"phase":"submit","delay_s":0}]`)
	if faulty := figures.Rounds[0].FaultyValidators; !slices.Equal(faulty, []int{1}) {
		t.Errorf("the faulty validators are %v, expected [1]", faulty)
	}
}

func TestLyingStandbyCostsNoCredit(t *testing.T) {
	for _, kinds := range [][]string{
		{"equivocate", "censor", "bad_shares"}, {"withhold_data"}, {"corrupt_data"}, {"commit_garbage"}, {"flood"},
	} {
		t.Run(kinds[0], func(t *testing.T) {
			t.Parallel()
			faults := `{"kind":"kill","validators":[1],"round":1,"phase":"check_in","delay_s":0}`
			for _, kind := range kinds {
				faults += fmt.Sprintf(`,{"kind":%q,"standbys":[1],"round":2,"phase":"submit","delay_s":0}`, kind)
			}
			figures, _ := runScenario(t, standbyKeys+
				`"arrival":{"distribution":"uniform","spread_s":2},"validator_faults":[`+faults+`]`)
			if actions := figures.StandbyFaults[0].Actions; len(actions) != len(kinds) {
				t.Errorf("the standby's actions are %v, expected some for each of %v", actions, kinds)
			}
		})
	}
}

func TestMachineFinishesWithoutItsExternalValidator(t *testing.T) {
	t.Parallel()
	ports, err := localcluster.ReservePorts(12)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	plan := t.TempDir()
	path := writeScenario(t, standbyKeys+`"arrival":{"distribution":"uniform","spread_s":1}`)
	requireSuccess(t, "prepare", path, "--addresses", strings.Join(ports.Addresses[:8], ","), "--output", plan)
	var machines sync.WaitGroup
	defer machines.Wait()
	startAt := fmt.Sprint(time.Now().Unix() + 2)
	for index := range 4 {
		layout := localcluster.Layout{Directory: t.TempDir()}
		options := []string{"--index", strconv.Itoa(index), "--plan", plan, "--data", layout.Directory}
		requireSuccess(t, append([]string{"install"}, options...)...)
		validator := startExternalProcess(t, layout, index)
		startExternalProcess(t, layout, localcluster.GetStandbyIndex(index))
		machines.Go(func() {
			requireSuccess(t, append([]string{
				"hospital", "--external-validator", "--output", t.TempDir(), "--start-at", startAt,
				"--serve", ports.Addresses[8+index],
			}, options...)...)
		})
		if index == 3 {
			go killAfterFirstRound(t.Context(), validator, layout.GetLogPath(index))
		}
	}
	output := t.TempDir()
	requireSuccess(t, "merge", "--plan", plan, "--output", output, "--from", strings.Join(ports.Addresses[8:], ","))
	if last := readReport(t, output).Rounds[2]; !slices.Contains(last.FaultyValidators, 3) {
		t.Errorf("the last round is %+v, expected faulty validator 3", last)
	}
}

func startExternalProcess(t *testing.T, layout localcluster.Layout, index int) *localcluster.Process {
	command := localcluster.NewValidatorCommand(filepath.Join(binaryDirectory, "fedledger"), layout, index)
	process, err := localcluster.StartProcess(command, layout.GetLogPath(index), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(process.Kill)
	return process
}

func killAfterFirstRound(ctx context.Context, process *localcluster.Process, logPath string) {
	for monitor.Sleep(ctx, 10*time.Millisecond) == nil {
		if log, _ := os.ReadFile(logPath); bytes.Contains(log, []byte("round ended")) {
			process.Kill()
			return
		}
	}
}
