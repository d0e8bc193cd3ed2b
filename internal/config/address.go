package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/membership"
)

var (
	hostNamePattern = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?(\.|$))+$`)
	// numericNamePattern matches a mistyped IPv4 address.
	numericNamePattern = regexp.MustCompile(`^[0-9.]+$`)
)

// CheckDialedAddress refuses an address at which no machine can be reached. Commands apply it before an address is
// signed. The ledger checks only the form, because the addresses of stored blocks must stay valid.
func CheckDialedAddress(address string) error {
	if err := membership.ValidateAddress(address); err != nil {
		return err
	}
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	ip, ipError := netip.ParseAddr(host)
	ip = ip.WithZone("").Unmap()
	isName := hostNamePattern.MatchString(host) && !numericNamePattern.MatchString(host) && address[0] != '['
	switch {
	case port == 0:
		return fmt.Errorf("address is %q, expected a port from 1 to 65535", address)
	case ipError != nil && !isName:
		return fmt.Errorf("address is %q, whose host is neither an IP address nor a host name", address)
	case ip.IsUnspecified():
		return fmt.Errorf("address is %q, which only a listener can use; give the name or IP address that others dial",
			address)
	case ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return fmt.Errorf("address is %q, a multicast or broadcast address, expected that of one machine", address)
	}
	return nil
}

// CheckStandbyAddresses applies CheckDialedAddress to both addresses of standby.
func CheckStandbyAddresses(standby membership.Standby) error {
	return cmp.Or(CheckDialedAddress(standby.Address), CheckDialedAddress(standby.GetLocalAddress()))
}

// CheckHospitalAddresses checks the addresses of hospital, and that no other validator in hospitals has its address.
// Members may share one, since each is dialed only in its own network.
func CheckHospitalAddresses(hospital membership.Hospital, hospitals []membership.Hospital) error {
	err := CheckDialedAddress(hospital.Address)
	if hospital.Standby.IsEnrolled() {
		err = cmp.Or(err, CheckStandbyAddresses(hospital.Standby))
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
