package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
)

type testFormerKeys map[identity.PublicKey]string

func (keys testFormerKeys) IsFormerValidator(key identity.PublicKey) bool { return keys[key] != "" }

func (keys testFormerKeys) EncodeDepartureProof(key identity.PublicKey) []byte {
	return []byte(keys[key])
}

func TestFormerKeyGetsOnlyTheProofOfItsDepartureOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, stranger := startTestValidator(t, 1, nil), startTestValidator(t, 3, nil)
		peer := startTestValidator(t, 2, serveEcho)
		peer.acceptor.SetFormerKeys(testFormerKeys{former.key: "proof"})
		var proofs []chan []byte
		for _, dialer := range []*testValidator{former, stranger} {
			received := make(chan []byte, 1000)
			proofs = append(proofs, received)
			dialer.config.HandleDepartureProof = func(proof []byte) { received <- proof }
			dialer.setPeerAddresses(map[identity.PublicKey]string{peer.key: peer.address})
		}
		time.Sleep(departureProofInterval * 3 / 2)
		if len(proofs[0]) != 2 || len(proofs[1]) != 0 || string(<-proofs[0]) != "proof" {
			t.Errorf("the former key and a stranger get %d and %d proofs, expected 2 and 0",
				len(proofs[0]), len(proofs[1]))
		}
		if len(former.connected) > 0 || len(former.rejections) == 0 {
			t.Error("the former key has connected or seen no rejection")
		}
		_, err := (&Dialer{Key: newTestKey(1)}).Dial(t.Context(), peer.address, peer.key)
		if !errors.Is(err, ErrKeyRejected) {
			t.Errorf("a dial as a client gives %v, expected %v", err, ErrKeyRejected)
		}
	})
}
