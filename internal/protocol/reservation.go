package protocol

import "time"

// ReservationTimeout is for how long a validator honors a Reservation that is not repeated.
const ReservationTimeout = 3 * time.Second

// Reservation is the header of wire.KindReservation. In a due phase, it asks a validator to acknowledge no other
// gateway's batch with these workstations of the sender's hospital. It replaces the sender's previous one.
type Reservation struct {
	Round uint64
	// Workstations is by roster position.
	Workstations Bitmap
}

// ReservationReport is the header of wire.KindReservationReport. Its bitmaps are by roster position.
type ReservationReport struct {
	Round uint64
	// Confirmed answers a Reservation. The sender has acknowledged these in no pending batch of another gateway.
	Confirmed Bitmap `cbor:",omitempty"`
	// Conflicting are in a batch of the recipient, and another gateway has reserved them for over ReservationTimeout.
	Conflicting Bitmap `cbor:",omitempty"`
}
