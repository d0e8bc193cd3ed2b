package validator_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/transport"
)

// startProxy returns the URL of a CONNECT proxy that reaches only the keys of routes, at their values.
func startProxy(t *testing.T, routes map[string]string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		address, isRouted := routes[request.Host]
		if request.Method != http.MethodConnect || !isRouted {
			t.Errorf("the proxy got %s %s, expected CONNECT to an advertised address", request.Method, request.Host)
			return
		}
		destination, err := net.Dial("tcp", address)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer func() { _ = destination.Close() }()
		source, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		_, _ = io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(source, destination)
			_ = source.Close()
		}()
		_, _ = io.Copy(destination, source)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The advertised names do not resolve and their port is not the listening one, so only the proxy connects validators.
func TestAdvertisedAddressesAreDialedThroughHTTPSProxy(t *testing.T) {
	t.Parallel()
	routes := map[string]string{}
	consortium := foundTestConsortium(t, func(index int, hospital *localcluster.Hospital) {
		advertisedAddress := fmt.Sprintf("hospital-%d.invalid:443", index)
		routes[advertisedAddress], hospital.Address = hospital.Address, advertisedAddress
	})
	consortium.environment = []string{"HTTPS_PROXY=" + startProxy(t, routes), "NO_PROXY=", "no_proxy="}
	consortium.startValidators(t)

	doctor := newCommand(t.Context(), "doctor", "--directory", consortium.GetValidatorDirectory(0))
	doctor.Env = append(doctor.Env, consortium.environment...)
	if output, _ := doctor.CombinedOutput(); !strings.Contains(string(output), "4 of 4 validators are reachable") {
		t.Errorf("doctor does not reach the validators through the proxy:\n%s", output)
	}
}

// The proxy fails the test if anyone dials the member's address.
func TestMemberOnlyDialsOutThroughHTTPSProxy(t *testing.T) {
	t.Parallel()
	ports, err := localcluster.ReservePorts(validatorCount + 1)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	description := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 10,
	}
	description.Manifest, description.Model = model.NewFlatModel(100)
	routes := map[string]string{}
	for index, address := range ports.Addresses {
		hospital := localcluster.Hospital{
			Address: fmt.Sprintf("hospital-%d.invalid:443", index), IsMember: index == validatorCount,
			WorkstationCount: workstationsPerHospital,
			Configure:        func(settings *config.Config) { settings.ListenAddress = address },
		}
		if !hospital.IsMember {
			routes[hospital.Address] = address
		}
		description.Hospitals = append(description.Hospitals, hospital)
	}
	consortium := &testConsortium{
		Layout:      localcluster.Layout{Directory: t.TempDir()},
		environment: []string{"HTTPS_PROXY=" + startProxy(t, routes), "NO_PROXY=", "no_proxy="},
	}
	_, err = localcluster.Found(consortium.Layout, description)
	requireSuccess(t, err)
	for index := range validatorCount {
		consortium.startValidator(t, index)
	}
	newMemberCommand := func(arguments ...string) *exec.Cmd {
		directory := consortium.GetValidatorDirectory(validatorCount)
		command := newCommand(t.Context(), append(arguments, "--directory", directory)...)
		command.Env = append(command.Env, consortium.environment...)
		return command
	}
	gateway := newMemberCommand("gateway", "run")
	requireSuccess(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	for _, arguments := range [][]string{{"gateway", "status", "--wait"}, {"governance", "show"}, {"doctor"}} {
		output, err := newMemberCommand(arguments...).CombinedOutput()
		if err != nil {
			t.Errorf("%q: %v\n%s", arguments, err, output)
		}
	}
}

func TestCertificateDatesAreIgnored(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.startValidators(t)
	key, err := keyfile.LoadIdentity(consortium.GetAuditorDirectory())
	requireSuccess(t, err)
	for _, yearOffset := range []int{-20, 20} {
		notBefore, signer := time.Now().AddDate(yearOffset, 0, 0), key.GetEd25519()
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), NotBefore: notBefore, NotAfter: notBefore.AddDate(1, 0, 0),
		}
		encoding, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
		requireSuccess(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"https://"+consortium.listenAddresses[0]+transport.ClientPath, nil)
		requireSuccess(t, err)
		request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {transport.UpgradeProtocol}}
		tlsConfig := &tls.Config{
			InsecureSkipVerify: true,
			Certificates:       []tls.Certificate{{Certificate: [][]byte{encoding}, PrivateKey: signer}},
		}
		response, err := (&http.Transport{TLSClientConfig: tlsConfig}).RoundTrip(request)
		requireSuccess(t, err)
		if _ = response.Body.Close(); response.StatusCode != http.StatusSwitchingProtocols {
			t.Errorf("a certificate from %d got status %d, expected 101", notBefore.Year(), response.StatusCode)
		}
		// The validators are ready, so dialers have accepted this certificate.
		if notAfter := response.TLS.PeerCertificates[0].NotAfter; notAfter.After(time.Now()) {
			t.Errorf("the validator's certificate is valid until %v, so nothing shows that dialers ignore that date",
				notAfter)
		}
	}
}

func TestDashboardPortInUseDoesNotStopValidator(t *testing.T) {
	t.Parallel()
	otherServer := httptest.NewServer(http.NotFoundHandler())
	defer otherServer.Close()
	consortium := foundTestConsortium(t, func(index int, hospital *localcluster.Hospital) {
		if index == 0 {
			hospital.DashboardAddress = otherServer.Listener.Addr().String()
		}
	})
	for index := range validatorCount - 1 {
		consortium.startValidator(t, index)
	}
	consortium.waitForStatusCode(t, 1, "/readyz", http.StatusOK) // The quorum needs validator 0.
	output, _ := newCommand(t.Context(), "doctor", "--directory", consortium.GetValidatorDirectory(0)).CombinedOutput()
	if !strings.Contains(string(output), "another program or validator answers at "+otherServer.URL) {
		t.Errorf("doctor does not report the port:\n%s", output)
	}
	if log := readFile(t, consortium.GetLogPath(0)); !strings.Contains(log, "change dashboard_address") {
		t.Errorf("the log does not report the port:\n%s", log)
	}
}
