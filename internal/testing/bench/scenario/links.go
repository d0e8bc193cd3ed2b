package scenario

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
)

// Link describes the wide-area link that each of some hospitals has, in each direction.
type Link struct {
	// Hospitals is empty for all hospitals.
	Hospitals     []int   `json:"hospitals,omitempty"`
	MbitPerSecond float64 `json:"mbit_s"`
	// Delay is the one-way delay of this link. Data between two hospitals passes the links of both.
	Delay Seconds `json:"delay_s"`
	// Queue is the time that a full queue takes to drain.
	Queue Seconds `json:"queue_s"`
}

// FindLink returns the first of Links that applies to hospital, or nil if its link is unlimited.
func (scenario *Scenario) FindLink(hospital int) *Link {
	for index, link := range scenario.Links {
		if len(link.Hospitals) == 0 || slices.Contains(link.Hospitals, hospital) {
			return &scenario.Links[index]
		}
	}
	return nil
}

// GetApprovedLinkRate returns the rate in Mbit/s with which hospital founds the ledger. Without any link that is 0, the
// product's default. Beside limited links, an unlimited one counts as the fastest of them, and at least the default.
func (scenario *Scenario) GetApprovedLinkRate(hospital int) uint32 {
	if link := scenario.FindLink(hospital); link != nil {
		return uint32(link.MbitPerSecond)
	}
	var maxRate uint32
	for _, link := range scenario.Links {
		maxRate = max(maxRate, uint32(link.MbitPerSecond), membership.DefaultLinkMbitPerSecond)
	}
	return maxRate
}

func (scenario *Scenario) validateLinks() error {
	var problems []error
	for index, link := range scenario.Links {
		prefix := fmt.Sprintf("links[%d].", index)
		problems = append(problems,
			checkEach(prefix+"hospitals", link.Hospitals, 0, len(scenario.Hospitals)-1),
			checkRange(prefix+"mbit_s", link.MbitPerSecond, 1, 100_000),
			checkRange(prefix+"delay_s", link.Delay, 0, 1),
			checkRange(prefix+"queue_s", link.Queue, 0.005, 10))
	}
	return errors.Join(problems...)
}
