package submission

import (
	"bytes"
	"errors"
	"io"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// RestoreCheckIn replaces MakeCheckIn with the request that an earlier process has made from the same bytes of random.
// The request itself is needed because its ciphertexts have ephemeral keys.
func (participation *Participation) RestoreCheckIn(random io.Reader, stored protocol.Request) error {
	request, err := participation.MakeCheckIn(random, stored.CheckIn.SampleCount)
	if err != nil {
		return err
	}
	if !bytes.Equal(request.CheckIn.Commitments, stored.CheckIn.Commitments) {
		return errors.New("the stored check-in has other commitments than its seed gives")
	}
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	participation.checkIn = &stored
	return nil
}

// GetRosterDigest returns the digest of the roster for which Mask masks. VerifyRoster must have succeeded.
func (participation *Participation) GetRosterDigest() wire.Digest {
	participation.mutex.Lock()
	defer participation.mutex.Unlock()
	return participation.roster.digest
}
