package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
)

func TestOnlyAnAuthenticatedRejectionIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, peer := startTestValidator(t, 1, nil), startTestValidator(t, 2, nil)
		forger := listenInMemory(t)
		defer func() { _ = forger.Close() }()
		go func() {
			for {
				connection, err := forger.Accept()
				if err != nil {
					return
				}
				// This is the plaintext record of a fatal bad_certificate alert.
				go func() { _, _ = connection.Write([]byte{21, 3, 3, 0, 2, 2, 42}) }()
				_, _ = io.Copy(io.Discard, connection)
				_ = connection.Close()
			}
		}()
		dialer.setPeerAddresses(map[identity.PublicKey]string{peer.key: forger.Addr().String()})
		time.Sleep(time.Minute)
		if len(dialer.rejections) > 0 {
			t.Fatal("an alert before the server's authentication is reported as a rejection")
		}
		dialer.setPeerAddresses(map[identity.PublicKey]string{peer.key: peer.address})
		if key := receiveValue(t, dialer.rejections); key != peer.key {
			t.Errorf("the rejection is by %v, expected %v", key, peer.key)
		}
	})
}
