package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"tavora.example/fedledger/internal/membership"
)

// CheckHospitalAddresses checks the addresses of hospital, and that no other validator in hospitals has its address.
// Members may share one, since each is dialed only in its own network.
func CheckHospitalAddresses(hospital membership.Hospital, hospitals []membership.Hospital) error {
	err := membership.CheckDialedAddress(hospital.Address)
	if hospital.Standby.IsEnrolled() {
		err = cmp.Or(err, hospital.Standby.CheckDialedAddresses())
		if isSameAddress(hospital.Standby.GetLocalAddress(), hospital.Address) {
			err = fmt.Errorf("its standby has the same address %q, expected another host or port", hospital.Address)
		}
	}
	for _, other := range membership.ListValidators(hospitals) {
		if !hospital.IsMember && other.Name != hospital.Name && isSameAddress(other.Address, hospital.Address) {
			err = fmt.Errorf("address is %q, which the validator of hospital %q has too", hospital.Address, other.Name)
		}
	}
	if err != nil {
		return fmt.Errorf("hospital %q: %w", hospital.Name, err)
	}
	return nil
}

// isSameAddress compares IP addresses and their ports by value, and other addresses as text of any case.
func isSameAddress(first, second string) bool {
	firstIP, firstError := netip.ParseAddrPort(first)
	secondIP, secondError := netip.ParseAddrPort(second)
	if firstError != nil || secondError != nil {
		return strings.EqualFold(first, second)
	}
	return firstIP.Addr().Unmap() == secondIP.Addr().Unmap() && firstIP.Port() == secondIP.Port()
}
