package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
)

const (
	// scriptTimeout only ends a script that is stuck.
	scriptTimeout   = 4 * time.Minute
	scriptPortCount = 32
	// watchdogScript ends the process group when the test binary is killed, which also releases the locks of its ports.
	watchdogScript = "( (read -ru 3 || kill -KILL 0) & ); exec 3<&-\n"
	maxOutputBytes = 6000
)

// removedKeyError matches the error of an agent whose key a script has revoked or replaced.
var removedKeyError = regexp.MustCompile(`validators refuse this workstation`)

// TestMain makes the test binary the fedledger command when a script calls it by that name.
func TestMain(m *testing.M) {
	// An agent starts its standby gateway by the path of the executable, not by that of its link.
	if filepath.Base(os.Args[0]) == "fedledger" || len(os.Args) > 1 && os.Args[1] == "gateway" {
		main()
	}
	if filepath.Base(os.Args[0]) == garbageCommand {
		sendGarbage(os.Args[1], os.Args[2])
	}
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, path ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	requireNoError(t, err)
	return string(content)
}

// reservePortRange returns the first of scriptPortCount consecutive loopback ports.
func reservePortRange(t *testing.T) uint16 {
	for {
		ports, err := localcluster.ReservePorts(scriptPortCount)
		requireNoError(t, err)
		first := netip.MustParseAddrPort(ports.Addresses[0]).Port()
		last := netip.MustParseAddrPort(ports.Addresses[scriptPortCount-1]).Port()
		if last == first+scriptPortCount-1 {
			t.Cleanup(ports.Release)
			return first
		}
		ports.Release()
	}
}

// runScript runs script in Bash, stopping at the first failure, and returns its working directory.
// It ends every process that the script started.
func runScript(t *testing.T, script string) (directory string) {
	t.Helper()
	return runScriptWithTimeout(t, script, scriptTimeout)
}

func runScriptWithTimeout(t *testing.T, script string, timeout time.Duration) (directory string) {
	t.Helper()
	directory, binaryDirectory := t.TempDir(), t.TempDir()
	executable, err := os.Executable()
	requireNoError(t, err)
	for _, name := range []string{"fedledger", garbageCommand} {
		requireNoError(t, os.Symlink(executable, filepath.Join(binaryDirectory, name)))
	}
	output, err := os.Create(filepath.Join(directory, "script.log"))
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	script = watchdogScript + "PS4='+ ${SECONDS}s '; set -x\n" + script
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	command.ExtraFiles = []*os.File{reader}
	command.Dir = directory
	command.Stdout = output
	command.Stderr = output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "PATH="+binaryDirectory+":"+os.Getenv("PATH"),
		fmt.Sprint("PORT=", reservePortRange(t)), "GORACE=atexit_sleep_ms=0")
	requireNoError(t, command.Start())
	if err := command.Wait(); err != nil {
		t.Errorf("script: %v (context: %v)", err, ctx.Err())
	}
	// A script may have ended the whole group.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	requireNoError(t, output.Close())
	checkLogs(t, directory)
	return directory
}

// checkLogs fails if a process crashed or logged an error, and shows the end of each log after any failure.
func checkLogs(t *testing.T, directory string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	requireNoError(t, err)
	for _, path := range paths {
		content := readFile(t, path)
		if _, report, hasRace := strings.Cut(content, "WARNING: DATA RACE"); hasRace {
			t.Errorf("%s has a data race: %.8000s", filepath.Base(path), report)
		}
		for line := range strings.Lines(content) {
			isExpected := removedKeyError.MatchString(line)
			if strings.HasPrefix(line, "panic:") || strings.Contains(line, "level=ERROR") && !isExpected {
				t.Errorf("%s: %s", filepath.Base(path), line)
			}
		}
	}
	if !t.Failed() {
		return
	}
	for _, path := range paths {
		content := readFile(t, path)
		t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-maxOutputBytes):])
	}
	t.FailNow()
}
