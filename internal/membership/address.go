package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	hostNamePattern = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?(\.|$))+$`)
	// numericNamePattern matches a mistyped IPv4 address.
	numericNamePattern = regexp.MustCompile(`^[0-9.]+$`)
)

// CheckDialedAddress refuses an address at which no machine can be reached. It applies to each new address, but a
// stored one needs only the form of ValidateAddress.
func CheckDialedAddress(address string) error {
	if err := cmp.Or(ValidateAddress(address), CheckZone(address)); err != nil {
		return err
	}
	host, portText := splitAddress(address)
	port, _ := strconv.Atoi(portText)
	ip := parseIP(host)
	ipv4, isIPv4 := bytes.CutPrefix(ip, ipv4Prefix)
	switch {
	case port == 0:
		return fmt.Errorf("address is %q, expected a port from 1 to 65535", address)
	case ip == nil && (!hostNamePattern.MatchString(host) || numericNamePattern.MatchString(host)):
		return fmt.Errorf("address is %q, whose host is neither an IP address nor a host name", address)
	case ip != nil && slices.Max(ipv4) == 0:
		return fmt.Errorf("address is %q, which only a listener can use; give the name or IP address that others dial",
			address)
	case ip != nil && ip[0] == 0xff || isIPv4 && (ipv4[0]>>4 == 0xe || slices.Min(ipv4) == 0xff):
		return fmt.Errorf("address is %q, a multicast or broadcast address, expected that of one machine", address)
	case isIPv4 && ipv4[0] == 169 && ipv4[1] == 254:
		return fmt.Errorf("address is %q, a link-local one that no router forwards, expected a routable address or "+
			"a host name", address)
	}
	return nil
}

// CheckDialedAddresses applies CheckDialedAddress to both addresses of standby.
func (standby Standby) CheckDialedAddresses() error {
	return cmp.Or(CheckDialedAddress(standby.Address), CheckDialedAddress(standby.GetLocalAddress()))
}

// CheckZone refuses a host:port that has or needs the zone of a network interface, with which no client connects.
func CheckZone(address string) error {
	host, _ := splitAddress(address)
	ip := parseIP(host)
	if strings.HasPrefix(host, "[") && strings.Contains(host, "%") || ip != nil && ip[0] == 0xfe && ip[1]>>6 == 2 {
		return fmt.Errorf("address is %q, link-local or with a zone, expected a routable address or a host name",
			address)
	}
	return nil
}

// splitAddress keeps the brackets of the host.
func splitAddress(address string) (host, port string) {
	index := strings.LastIndexByte(address, ':')
	return address[:max(0, index)], address[index+1:]
}
