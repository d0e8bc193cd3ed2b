package membership

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
)

func TestCheckDialedAddress(t *testing.T) {
	for expected, addresses := range map[string]string{
		"": "north.example:7400 north.example.:443 localhost:1 10.0.0.7:7400 [2001:db8::1]:7400 " +
			"3com.example:1 my_host:1 hospital-0:1 xn--mnchen-3ya.example:1",
		"only a listener": "0.0.0.0:7400 [::]:7400 [::ffff:0.0.0.0]:1",
		"port from 1":     "north.example:0 north.example:00",
		"neither": "10.0.0:1 300.1.1.1:1 010.0.0.1:1 0:1 north..example:1 -north:1 .:1 [north]:1 " +
			"[1::2::3]:1 a%b:1",
		"multicast": "224.0.0.1:1 [ff02::1]:1 255.255.255.255:1",
		"link-local": "[fe80::1%eth0]:7400 [fe80::1]:1 [2001:db8::1%eth0]:1 [::%eth0]:1 169.254.7.1:1 " +
			"[::ffff:169.254.7.1]:1",
		"HOST:PORT": "north.example :7400 https://north.example:443",
	} {
		for address := range strings.FieldsSeq(addresses) {
			err := CheckDialedAddress(address)
			if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
				t.Errorf("%s gives error %v, expected %q", address, err, expected)
			}
		}
	}
}

func FuzzParseIP(f *testing.F) {
	for _, text := range strings.Fields("10.0.0.7 :: ::1 1:: ::ffff:1.2.3.4 1:2:3:4:5:6:7:8 1:2:3:4:5:6:1.2.3.4 " +
		"1::2::3 1:2:3:4:5:6:7::8 ::00008 1.2.3.4:: 01.2.3.4 :::") {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected []byte
		if ip, err := netip.ParseAddr(text); err == nil && ip.Zone() == "" {
			expected = new(ip.As16())[:]
		}
		if actual := parseIP("[" + text + "]"); !bytes.Equal(actual, expected) {
			t.Errorf("%q gives %v, expected %v", text, actual, expected)
		}
		_ = CheckDialedAddress(text)
		_ = CheckZone(text)
	})
}
