package main

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// startSSHAgent serves one new key, because litewitness signs only through an SSH agent.
func startSSHAgent(t *testing.T) (socketPath, fingerprint string) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	keyring := agent.NewKeyring()
	requireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: privateKey}))
	socketPath = filepath.Join(t.TempDir(), "agent")
	listener, err := net.Listen("unix", socketPath)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, listener.Close()) })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = agent.ServeAgent(keyring, connection) // It always ends with the error of a closed connection.
			_ = connection.Close()
		}
	}()
	publicKey, err := ssh.NewPublicKey(privateKey.Public())
	requireNoError(t, err)
	return socketPath, ssh.FingerprintSHA256(publicKey)
}

func TestWitnessExposesARewrite(t *testing.T) {
	if os.Getenv("LITEWITNESS") == "" && os.Getenv("CI") == "" {
		t.Skip("LITEWITNESS is not set; 'make test-go' installs that program and sets it")
	}
	socketPath, fingerprint := startSSHAgent(t)
	runStorageScript(t, "witness.sh", fmt.Sprintf("agent_socket=%q agent_key=%q\n", socketPath, fingerprint))
}
