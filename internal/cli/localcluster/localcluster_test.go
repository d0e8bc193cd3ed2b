package localcluster

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

func reservePorts(t *testing.T, count int) *Ports {
	t.Helper()
	ports, err := ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports
}

func TestReservedPortIsUsableButNotReservableAgain(t *testing.T) {
	address := reservePorts(t, 1).Addresses[0]
	if err := (&Ports{}).reserveAddress(address); err == nil {
		t.Errorf("%s was reserved twice", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
}

func TestStopEndsAPausedProcessWithoutAReport(t *testing.T) {
	process, err := StartProcess(exec.Command("sleep", "1000"), filepath.Join(t.TempDir(), "log"),
		func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	process.Signal(syscall.SIGSTOP)
	process.Stop()
	if signal := process.command.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGTERM {
		t.Errorf("the process ended with %v, expected SIGTERM", signal)
	}
}

func TestStartReportsAValidatorThatExits(t *testing.T) {
	layout := Layout{t.TempDir()}
	consortium := Consortium{Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 1}
	consortium.Manifest, consortium.Model = model.NewFlatModel(1)
	for index, address := range reservePorts(t, membership.MinValidators).Addresses {
		consortium.Hospitals = append(consortium.Hospitals, Hospital{Address: address, WorkstationCount: index})
	}
	genesis, err := Found(layout, consortium)
	if err != nil {
		t.Fatal(err)
	}
	if last := genesis.Membership.Workstations[5]; last.Name != "workstation-5" || last.Hospital != "hospital-3" {
		t.Errorf("the last workstation is %+v, expected workstation-5 of hospital-3", last)
	}
	var commands []*exec.Cmd
	_, err = Start(t.Context(), Options{Layout: layout, NewCommand: func(index int) (*exec.Cmd, error) {
		if commands = append(commands, exec.Command("sleep", "1000")); index == 3 {
			commands[index] = exec.Command("sh", "-c", "echo the disk is full; exit 7")
		}
		return commands[index], nil
	}})
	if err == nil || !strings.Contains(err.Error(), "validator 3: process ended with exit status 7") ||
		!strings.Contains(err.Error(), "the disk is full") {
		t.Errorf("error is %v, expected the exit status and the log of validator 3", err)
	}
	if slices.ContainsFunc(commands, func(command *exec.Cmd) bool { return command.ProcessState == nil }) {
		t.Error("a process still runs after Start has failed")
	}
}
