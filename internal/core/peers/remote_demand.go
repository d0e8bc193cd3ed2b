package peers

import (
	"cmp"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// RemoteDemand describes the workstations that have failed over to a validator, and wait there for a study's round.
// It is immutable.
type RemoteDemand struct {
	_       struct{} `cbor:",toarray"`
	Studies membership.StudyFilter
	// Hospitals holds the indexes of their hospitals.
	Hospitals protocol.Bitmap
}

// With returns demand, which may be nil, with a workstation of hospital that waits for study id.
func (demand *RemoteDemand) With(id membership.StudyID, hospital int) *RemoteDemand {
	if demand.Contains(id, hospital) {
		return demand
	}
	previous := cmp.Or(demand, &RemoteDemand{})
	next := &RemoteDemand{
		Studies: previous.Studies, Hospitals: protocol.NewBitmap(max(8*len(previous.Hospitals), hospital+1)),
	}
	copy(next.Hospitals, previous.Hospitals)
	next.Studies.Add(id)
	next.Hospitals.Set(hospital)
	return next
}

// Contains reports whether With may have added the pair.
func (demand *RemoteDemand) Contains(id membership.StudyID, hospital int) bool {
	return demand != nil && demand.Studies.Contains(id) && demand.Hospitals.IsSet(hospital)
}
