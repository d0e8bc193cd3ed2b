package membership

import (
	"cmp"
	"fmt"
	"strconv"
)

const (
	// DefaultLinkMbitPerSecond is the rate of a hospital whose LinkMbitPerSecond is 0.
	DefaultLinkMbitPerSecond = 100
	// MaxLinkMbitPerSecond rejects a rate that was stated in bit/s or kbit/s by mistake.
	MaxLinkMbitPerSecond = 100_000
	// payloadBytesPerMbit is 90% of a megabit. Headers, retransmissions and small messages use the rest.
	payloadBytesPerMbit = 112_500
)

// GetLinkMbitPerSecond returns the approved rate of the hospital's link, in its slower direction.
func (hospital *Hospital) GetLinkMbitPerSecond() uint32 {
	return cmp.Or(hospital.LinkMbitPerSecond, DefaultLinkMbitPerSecond)
}

// GetLinkBytesPerSecond returns the payload rate that time bounds assume for the hospital: 90% of its approved rate.
func (hospital *Hospital) GetLinkBytesPerSecond() int64 {
	return int64(hospital.GetLinkMbitPerSecond()) * payloadBytesPerMbit
}

// ValidateLinkRate accepts 0, which selects the default.
func ValidateLinkRate(mbitPerSecond uint32) error { return validateRate("link_mbit_s", mbitPerSecond) }

func validateRate(name string, mbitPerSecond uint32) error {
	if mbitPerSecond > MaxLinkMbitPerSecond {
		return fmt.Errorf("%s=%d, expected at most %d", name, mbitPerSecond, MaxLinkMbitPerSecond)
	}
	return nil
}

// ParseLinkRate parses a rate that an operator has stated.
func ParseLinkRate(text string) (mbitPerSecond uint32, err error) {
	rate, err := strconv.ParseUint(text, 10, 32)
	if err != nil || rate < 1 || rate > MaxLinkMbitPerSecond {
		return 0, fmt.Errorf("the rate is %q, expected a whole number of Mbit/s from 1 to %d",
			text, MaxLinkMbitPerSecond)
	}
	return uint32(rate), nil
}
