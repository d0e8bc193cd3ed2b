package main

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

var (
	oldBinary    = flag.String("old-binary", "", "absolute path of a fedledger built from a released commit")
	shouldRecord = flag.Bool("record", false, "with -old-binary: write the selected test's archive again")
)

// startPortProxy forwards CONNECT requests for NAME.invalid:NUMBER to the loopback port firstPort+NUMBER, so that the
// fixed addresses of a stored ledger need no fixed ports.
func startPortProxy(t *testing.T, firstPort uint16) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, digits, _ := strings.Cut(request.Host, ".invalid:")
		offset, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || offset >= scriptPortCount {
			http.Error(writer, "expected the address of a validator", http.StatusForbidden)
			return
		}
		upstream, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", uint64(firstPort)+offset))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer func() { _ = upstream.Close() }()
		downstream, buffered, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(downstream, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), upstream))
			_ = downstream.Close()
		}()
		_, _ = io.Copy(upstream, buffered)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func runUpgradeScripts(t *testing.T, archiveName, variables string, names ...string) {
	archivePath, err := filepath.Abs("testdata/upgrade/" + archiveName)
	requireNoError(t, err)
	firstPort := reservePortRange(t)
	// The lines after the functions need a running consortium.
	script, _, _ := strings.Cut(readFile(t, "testdata", "functions.sh"), "\nvoters=")
	script += fmt.Sprintf("\nexport PORT=%d HTTPS_PROXY=%s NO_PROXY= no_proxy= ARCHIVE='%s' OLD_BINARY='%s'\n",
		firstPort, startPortProxy(t, firstPort), archivePath, *oldBinary)
	script += variables + "\n"
	for _, name := range append([]string{"functions", "studies"}, names...) {
		script += readFile(t, "testdata", "upgrade", name+".sh")
	}
	runScript(t, script)
}

func TestStoredConsortiumOfVersion1(t *testing.T) {
	t.Parallel()
	if *shouldRecord {
		runUpgradeScripts(t, "version-1.tar.gz", "", "found", "record")
	}
	runUpgradeScripts(t, "version-1.tar.gz", "", "stored")
}

// The archive has its own script, which needs the fixed ports of its ledger. As in package localcluster, a UDP port is
// the lock against another run on this machine.
func TestStoredConsortiumOfVersion2(t *testing.T) {
	t.Parallel()
	const lockAddress = "127.0.0.1:22401"
	lock, err := net.ListenPacket("udp", lockAddress)
	for deadline := time.Now().Add(scriptTimeout); err != nil && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		lock, err = net.ListenPacket("udp", lockAddress)
	}
	requireNoError(t, err)
	defer func() { _ = lock.Close() }()
	archivePath, err := filepath.Abs("testdata/upgrade/version-2.tar.gz")
	requireNoError(t, err)
	stepDirectory := filepath.Dir(archivePath)
	// The vote on the policy ends rounds, and takes the proposal ID 5.
	runScript(t, fmt.Sprintf(`tar -xzf '%[1]s' --no-same-owner
		sed -e 's/^readonly NEXT_ROUND=/NEXT_ROUND=/' \
			-e '/^# The trainer saves its input/r %[2]s/choose-policy-in-check.sh' \
			-e '/^  assert_old_log_is_prefix audit-log$/r %[2]s/follow-repetition-in-check.sh' \
			-e 's/show 5/show 6/; s/approve 5/approve 6/' ops-fixture/check.sh > ops-fixture/copy.sh
		printf '#!/bin/sh\nexec fedledger "$@"\n' > command.sh
		chmod +x command.sh
		bash ops-fixture/copy.sh command.sh`, archivePath, stepDirectory))
}

func TestStoredConsortiumOfVersion3(t *testing.T) {
	t.Parallel()
	if *shouldRecord {
		runUpgradeScripts(t, "version-3.tar.xz", "", "found", "record-with-gateways")
	}
	runUpgradeScripts(t, "version-3.tar.xz", "", "stored-with-gateways")
}

func TestStoredConsortiumOfVersion4(t *testing.T) {
	t.Parallel()
	if *shouldRecord {
		runUpgradeScripts(t, "version-4.tar.xz", "", "found", "record-with-gateways")
	}
	runUpgradeScripts(t, "version-4.tar.xz", "", "stored-with-gateways")
}

func TestStoredConsortiumOfVersion5(t *testing.T) {
	t.Parallel()
	if *shouldRecord {
		runUpgradeScripts(t, "version-5.tar.xz", "", "found", "record-with-gateways")
	}
	runUpgradeScripts(t, "version-5.tar.xz", "", "stored-with-gateways")
}

func TestUpgradeAfterAHalt(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old-binary of protocol 5; run 'make test-upgrade'")
	}
	t.Parallel()
	runUpgradeScripts(t, "version-5.tar.xz", "", "found", "halted")
}

func TestRollingUpgrade(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old-binary; run 'make test-upgrade'")
	}
	t.Parallel()
	for _, phase := range []string{"check_in", "submit", "recovery"} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			runUpgradeScripts(t, "version-1.tar.gz", "PHASE="+phase, "found", "rolling")
		})
	}
}
