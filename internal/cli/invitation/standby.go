package invitation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/transport"
)

// StandbyOffer asks one enrolled workstation to run its hospital's standby gateway at Address.
type StandbyOffer struct {
	Workstation    string             `json:"workstation"`
	WorkstationKey identity.PublicKey `json:"workstation_key"`
	Address        string             `json:"address"`
}

// SendStandby gives the operator's command the enrollment of the standby of the workstation with key.
func (invitation Invitation) SendStandby(
	ctx context.Context, key *identity.PrivateKey, enrollment *governance.StandbyEnrollment,
) error {
	body, err := json.Marshal(enrollment)
	if err == nil {
		_, err = invitation.sendRequest(ctx, key, http.MethodPost, enrollmentPath, body)
	}
	return err
}

// ReceiveStandby replaces ServeInvitation for an offer with a Standby. A standby can cost its hospital's workstations
// their credit, so the invitation's secret is not enough: the request must come from the named workstation's key.
func (server *Server) ReceiveStandby(
	ctx context.Context, listener net.Listener,
) (*governance.StandbyEnrollment, error) {
	received := make(chan *governance.StandbyEnrollment, 1)
	cause := server.serveRequests(ctx, listener, func(_ context.Context, request *http.Request) (bool, error) {
		enrollment, err := server.Offer.Standby.readEnrollment(request)
		if err != nil {
			return false, err
		}
		select {
		case received <- enrollment:
			return true, nil
		default:
			return true, errors.New("the invitation has been used")
		}
	})
	if len(received) == 0 {
		return nil, fmt.Errorf("%w; workstation %q has not used the invitation",
			cause, server.Offer.Standby.Workstation)
	}
	return <-received, nil
}

func (offer *StandbyOffer) readEnrollment(request *http.Request) (*governance.StandbyEnrollment, error) {
	key, err := transport.GetRemoteKey(*request.TLS)
	if err != nil {
		return nil, err
	}
	if err := offer.CheckKey(key); err != nil {
		return nil, err
	}
	enrollment := &governance.StandbyEnrollment{}
	if err := json.NewDecoder(io.LimitReader(request.Body, maxRequestBytes)).Decode(enrollment); err != nil {
		return nil, fmt.Errorf("parse the standby's enrollment: %w", err)
	}
	if standby := enrollment.Standby; standby != (membership.Standby{Key: standby.Key, Address: offer.Address}) {
		return nil, fmt.Errorf("the standby has address %q and local address %q, expected only address %q",
			standby.Address, standby.LocalAddress, offer.Address)
	}
	enrollment.Standby.WorkstationKey = key
	return enrollment, nil
}

// CheckKey requires key to be that of the invited workstation.
func (offer *StandbyOffer) CheckKey(key identity.PublicKey) error {
	if key != offer.WorkstationKey {
		return fmt.Errorf("the invitation is for workstation %q with key %s, but this workstation has key %s",
			offer.Workstation, offer.WorkstationKey.FormatWithChecksum(), key.FormatWithChecksum())
	}
	return nil
}
