package auditlog

// TypeUpgrade is the Header.Type of an Upgrade.
const TypeUpgrade = "upgrade"

// Upgrade interrupts a round of a ledger that an earlier protocol version founded. The round's RoundResult follows it,
// or else a second RoundOpen of the same round. The rules of Protocol apply from the next RoundOpen on.
type Upgrade struct {
	Header
	Protocol int `json:"protocol"`
}
