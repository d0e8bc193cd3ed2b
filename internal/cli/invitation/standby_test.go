package invitation

import (
	"crypto/rand"
	"net"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func TestOnlyTheInvitedWorkstationEnrollsAStandbyAtTheInvitedAddress(t *testing.T) {
	invitedKey, err := identity.GenerateKey(rand.Reader)
	requireResult(t, err, "")
	otherKey, err := identity.GenerateKey(rand.Reader)
	requireResult(t, err, "")
	offer := &StandbyOffer{Workstation: "ct", WorkstationKey: invitedKey.GetPublicKey(), Address: "127.0.0.1:7400"}
	server := &Server{Offer: Offer{Standby: offer}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireResult(t, err, "")
	created, err := server.CreateInvitation(listener.Addr().String())
	requireResult(t, err, "")
	received := make(chan *governance.StandbyEnrollment, 1)
	go func() {
		enrollment, _ := server.ReceiveStandby(t.Context(), listener)
		received <- enrollment
	}()
	expected := membership.Standby{Key: otherKey.GetPublicKey(), Address: offer.Address}
	send := func(key *identity.PrivateKey, standby membership.Standby) error {
		return created.SendStandby(t.Context(), key, &governance.StandbyEnrollment{Standby: standby})
	}
	requireResult(t, send(otherKey, expected), `is for workstation "ct"`)
	moved, redirected := expected, expected
	moved.Address = "127.0.0.1:7402"
	redirected.LocalAddress = "127.0.0.1:7402"
	requireResult(t, send(invitedKey, moved), "expected only address")
	requireResult(t, send(invitedKey, redirected), "expected only address")
	requireResult(t, send(invitedKey, expected), "")
	expected.WorkstationKey = offer.WorkstationKey
	if actual := <-received; actual == nil || actual.Standby != expected {
		t.Errorf("the enrollment is %+v, expected %+v", actual, expected)
	}
}
