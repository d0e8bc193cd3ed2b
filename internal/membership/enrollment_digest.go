package membership

import (
	"encoding/binary"

	"tavora.example/fedledger/internal/wire"
)

// ComputeEnrollmentDigests returns, by hospital index, a value that changes with any enrollment of that hospital.
// 64 bits suffice, because only the hospital itself can choose the input, and its workstations believe it anyway.
func ComputeEnrollmentDigests(hospitals []Hospital, workstations []Workstation) []uint64 {
	workstationsByHospital := make(map[string][]Workstation, len(hospitals))
	for _, workstation := range workstations {
		workstationsByHospital[workstation.Hospital] = append(workstationsByHospital[workstation.Hospital], workstation)
	}
	digests := make([]uint64, len(hospitals))
	for index := range hospitals {
		digest := wire.HashBytes(wire.Encode(workstationsByHospital[hospitals[index].Name]))
		digests[index] = binary.BigEndian.Uint64(digest[:])
	}
	return digests
}
