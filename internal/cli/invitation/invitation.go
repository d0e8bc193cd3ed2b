// Package invitation enrolls workstations over a hospital's network, which it does not trust.
//
// The operator's command serves HTTPS under a temporary key. The invitation pins that key, so a workstation accepts no
// other server's genesis file, and it holds a secret, without which the server answers nothing. The two are
// independent, so an invited workstation cannot impersonate the server.
package invitation

import (
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const (
	offerPath      = "/offer"
	enrollmentPath = "/enrollment"
)

var codeEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Invitation is all that a workstation needs to join. Its text form is CODE@HOST:PORT.
type Invitation struct {
	address   string
	serverKey identity.KeyPrefix
	secret    [16]byte
}

// Offer is what a workstation learns from its hospital before it enrolls.
type Offer struct {
	Hospital       string `json:"hospital"`
	MaxSampleCount uint32 `json:"max_sample_count"`
	GenesisFile    []byte `json:"genesis_file"`
	// BootstrapPeer is the hospital's validator, or empty if the founding charter has its current key and address.
	BootstrapPeer string `json:"bootstrap_peer"`
	// Trust is a first trust.json, which names the hospital's standby. It is empty without one.
	Trust []byte `json:"trust,omitempty"`
	// Standby is nil unless the invitation is for a standby gateway.
	Standby *StandbyOffer `json:"standby,omitempty"`
}

// enrollmentRequest asks to enroll the key of the client's TLS certificate.
type enrollmentRequest struct {
	Name            string             `json:"name"`
	PossessionProof identity.Signature `json:"possession_proof"`
}

// FormatText returns the text form, which is secret.
func (invitation Invitation) FormatText() string {
	code := codeEncoding.EncodeToString(slices.Concat(invitation.serverKey[:], invitation.secret[:]))
	return code + "@" + invitation.address
}

// ParseText parses the result of FormatText. Its errors do not quote the code.
func ParseText(text string) (Invitation, error) {
	codeText, address, _ := strings.Cut(strings.TrimSpace(text), "@")
	invitation := Invitation{address: address}
	code, err := codeEncoding.DecodeString(strings.ToUpper(codeText))
	if err != nil || len(code) != len(invitation.serverKey)+len(invitation.secret) {
		return Invitation{}, errors.New("invalid invitation, expected CODE@HOST:PORT with a code of 52 characters " +
			"(A to Z, 2 to 7), as 'fedledger hospital invite' prints it")
	}
	if err := membership.CheckDialedAddress(address); err != nil {
		return Invitation{}, fmt.Errorf("invalid invitation: %w", err)
	}
	keySizeBytes := copy(invitation.serverKey[:], code)
	copy(invitation.secret[:], code[keySizeBytes:])
	return invitation, nil
}

func (invitation Invitation) formatAuthorization() string {
	return fmt.Sprintf("Bearer %x", invitation.secret)
}
