package protocol

import (
	"encoding/binary"
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
)

// A member is a little-endian workstation ID (4 bytes) and hospital index (2 bytes), then its mask public key.
const memberSizeBytes = 4 + 2 + len(escrow.Point{})

// MarshalBinary implements encoding.BinaryMarshaler.
func (members MemberList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(members)*memberSizeBytes)
	for _, member := range members {
		data = binary.LittleEndian.AppendUint32(data, member.Workstation)
		data = binary.LittleEndian.AppendUint16(data, uint16(member.Hospital))
		data = append(data, member.MaskPublicKey[:]...)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (members *MemberList) UnmarshalBinary(data []byte) error {
	if len(data)%memberSizeBytes != 0 {
		return fmt.Errorf("member list has %d bytes, expected a multiple of %d", len(data), memberSizeBytes)
	}
	*members = make(MemberList, len(data)/memberSizeBytes)
	for position := range *members {
		encoded := data[position*memberSizeBytes:]
		(*members)[position] = mask.Member{
			Workstation:   binary.LittleEndian.Uint32(encoded),
			Hospital:      identity.HospitalIndex(binary.LittleEndian.Uint16(encoded[4:])),
			MaskPublicKey: escrow.Point(encoded[6:]),
		}
	}
	return nil
}
