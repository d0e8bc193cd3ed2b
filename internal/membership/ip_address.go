package membership

// Validators must agree on the verdict about an address, and Go releases have changed what package netip accepts.

import (
	"slices"
	"strconv"
	"strings"
)

const ipv6SizeBytes = 16

// ipv4Prefix precedes an IPv4 address in the result of parseIP.
var ipv4Prefix = []byte{10: 0xff, 11: 0xff}

// parseIP returns the 16 bytes of an IPv4 address, or of any address in brackets, or nil.
func parseIP(host string) []byte {
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host = host[1 : len(host)-1]
	}
	if ip := parseIPv4(host); ip != nil {
		return slices.Concat(ipv4Prefix, ip)
	}
	headText, tailText, hasGap := strings.Cut(host, "::")
	head, isHeadValid := parseGroups(headText, !hasGap)
	tail, isTailValid := parseGroups(tailText, true)
	gapSizeBytes := ipv6SizeBytes - len(head) - len(tail)
	if !isHeadValid || !isTailValid || gapSizeBytes < 0 || hasGap != (gapSizeBytes > 0) {
		return nil
	}
	return slices.Concat(head, make([]byte, gapSizeBytes), tail)
}

func parseIPv4(text string) (ip []byte) {
	for field := range strings.SplitSeq(text, ".") {
		value, err := strconv.ParseUint(field, 10, 8)
		if err != nil || field != strconv.FormatUint(value, 10) {
			return nil
		}
		ip = append(ip, byte(value))
	}
	if len(ip) != 4 {
		return nil
	}
	return ip
}

// parseGroups parses hexadecimal groups. With isEnd, the last may be an IPv4 address.
func parseGroups(text string, isEnd bool) (parsed []byte, isValid bool) {
	if text == "" {
		return nil, true
	}
	groups := strings.Split(text, ":")
	for index, group := range groups {
		if ip := parseIPv4(group); ip != nil && isEnd && index == len(groups)-1 {
			return append(parsed, ip...), true
		}
		value, err := strconv.ParseUint(group, 16, 16)
		if err != nil || len(group) > 4 {
			return nil, false
		}
		parsed = append(parsed, byte(value>>8), byte(value))
	}
	return parsed, true
}
