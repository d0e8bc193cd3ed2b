package demo_test

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/browser"
	"tavora.example/fedledger/internal/testing/clitest"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

func newDemoCommand(t *testing.T, temporaryDirectory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"demo"}, arguments...)...)
	command.Env = append(os.Environ(), clitest.CommandVariable+"=1", "TMPDIR="+temporaryDirectory)
	return command
}

func TestDemoTrainsBetterModelThanLoneHospital(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	output, err := newDemoCommand(t, temporaryDirectory,
		"--validators", "4", "--workstations", "20", "--rounds", "4").CombinedOutput()
	if err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	rows := regexp.MustCompile(`(?m)^ +[1-4] +19 +1 .* within the rounding bound`).FindAll(output, -1)
	if len(rows) != 4 {
		t.Errorf("%d rounds have 19 credits, 1 dropout and a checked model, expected 4:\n%s", len(rows), output)
	}
	if !regexp.MustCompile(`(?m)^Dashboard of hospital-0: http://127\.0\.0\.1:\d+$`).Match(output) {
		t.Errorf("the output lacks the dashboard's address:\n%s", output)
	}
	match := regexp.MustCompile(`([\d.]+)% for the consortium, ([\d.]+)% for hospital-0 alone`).
		FindStringSubmatch(string(output))
	if match == nil {
		t.Fatalf("the output lacks the final comparison:\n%s", output)
	}
	accuracy, _ := strconv.ParseFloat(match[1], 64)
	loneAccuracy, _ := strconv.ParseFloat(match[2], 64)
	if accuracy < loneAccuracy+5 {
		t.Errorf("accuracy is %v%%, expected 5 points above the lone hospital's %v%%", accuracy, loneAccuracy)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) != 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected nothing", entries, err)
	}
}

func TestDemoWithMembersGivesTheExactMean(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(), "--validators", "4", "--members", "3", "--workstations", "20",
		"--rounds", "1").CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?m)^ +1 +19 +1 .* within the rounding bound .*e-0[4-9]$`).Match(output) {
		t.Errorf("error is %v, expected 19 credits and a bound below 0.001:\n%s", err, output)
	}
}

func TestDemoAcceptsAServerOptimizer(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(), "--validators", "4", "--workstations", "8", "--rounds", "1",
		"--set", "server_optimizer=fedavgm", "--set", "server_learning_rate=3").CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?m)^ +1 .* not compared: fedavgm`).Match(output) {
		t.Errorf("error is %v, expected a round that is not compared with the mean:\n%s", err, output)
	}
}

func TestDemoDashboardDrawsTheAccuracyCurve(t *testing.T) {
	t.Parallel()
	ctx := browser.Start(t)
	command := newDemoCommand(t, t.TempDir(), "--validators", "4", "--workstations", "20", "--rounds", "1000")
	stdout, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(command.Process.Signal(os.Interrupt), command.Wait()) }()
	var url string
	for scanner := bufio.NewScanner(stdout); url == "" && scanner.Scan(); {
		_, url, _ = strings.Cut(scanner.Text(), "Dashboard of hospital-0: ")
	}
	if err := chromedp.Do(ctx, chromedp.Navigate(url)); err != nil {
		t.Fatal(err)
	}
	browser.WaitForText(ctx, t, "#metric-0 circle:nth-of-type(2)", "Model of round")
	browser.WaitForText(ctx, t, "#evaluation-note", "Best accuracy: 0.")
}

func TestInterruptStopsAllValidators(t *testing.T) {
	t.Parallel()
	layout := localcluster.Layout{Directory: filepath.Join(t.TempDir(), "consortium")}
	command := newDemoCommand(t, t.TempDir(),
		"--validators", "4", "--workstations", "20", "--rounds", "1000", "--directory", layout.Directory)
	stderr, err := command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	var lastLine string
	var addresses []string
	for scanner := bufio.NewScanner(stderr); scanner.Scan(); {
		if lastLine = scanner.Text(); strings.HasPrefix(lastLine, "round 1: masking") {
			genesis, err := layout.LoadGenesis()
			if err != nil {
				t.Fatal(err)
			}
			for _, hospital := range genesis.Membership.Hospitals {
				addresses = append(addresses, hospital.Address)
			}
			if err := command.Process.Signal(os.Interrupt); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 || !strings.Contains(lastLine, "interrupt") ||
		len(addresses) != 4 {
		t.Fatalf("the demo ended with %v and %q, expected exit code 1 and the interrupt in round 1", err, lastLine)
	}
	for _, address := range addresses {
		// Another test may have reserved the port by now (localcluster.Ports), which it can do only if the port is
		// free.
		lock, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = lock.Close() })
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatalf("a validator still holds %s: %v", address, err)
		}
		_ = listener.Close()
	}
}

func TestInvalidFlagIsNamed(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"--validators is 3":    {"--validators", "3"},
		"--workstations is 59": {"--workstations", "59"},
		"--rounds is 0":        {"--rounds", "0"},
		"is not empty":         {"--directory", "."},
	} {
		if output, err := newDemoCommand(t, t.TempDir(), arguments...).CombinedOutput(); err == nil ||
			!bytes.Contains(output, []byte(expected)) {
			t.Errorf("demo %v ended with %v and %q, expected an error with %q", arguments, err, output, expected)
		}
	}
}
