package failover

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// Gateway is a server that can serve a workstation. A new address or key makes a new Gateway, with no history.
type Gateway = auditlog.EpochValidator

// Topology lists the gateways that a workstation knows.
type Topology struct {
	Ledger wire.Digest
	// Validators is the current committee. Only the refusal of one of these keys counts toward a final answer.
	Validators []Gateway
	// LocalGateways precede all others, and may be the only ones that a firewall admits. They need not be validators.
	LocalGateways   []Gateway
	hasLightGateway bool
}

// NewTopology returns a topology whose only local gateway is the validator of hospital, if there is one.
func NewTopology(ledger wire.Digest, validators []Gateway, hospital string) Topology {
	topology := Topology{Ledger: ledger, Validators: validators}
	if index := findHospital(validators, hospital); index >= 0 {
		topology.LocalGateways = []Gateway{validators[index]}
	}
	return topology
}

// AddStandby makes the elements of standbys that belong to hospital the last local gateways.
func (topology *Topology) AddStandby(standbys []Gateway, hospital string) {
	for _, gateway := range standbys {
		if gateway.Hospital == hospital {
			topology.LocalGateways = append(topology.LocalGateways, gateway)
			topology.hasLightGateway = true
		}
	}
}

func findHospital(gateways []Gateway, hospital string) int {
	return slices.IndexFunc(gateways, func(gateway Gateway) bool { return gateway.Hospital == hospital })
}

// ListRemoteGateways returns the validators of other hospitals, in a pseudorandom order that all workstations of
// hospital share in round. The orders of all hospitals form a Latin square: no two have the same validator at the same
// index, which halves the collisions at a gateway (journal/failover.md).
func (topology Topology) ListRemoteGateways(round uint64, hospital string) []Gateway {
	if findHospital(topology.Validators, hospital) < 0 && topology.hasLightGateway {
		return nil // No other gateway serves the workstations of a member.
	}
	domain := wire.Domain{Ledger: topology.Ledger, Round: round}
	random := rand.New(rand.NewChaCha8(domain.Hash("failover-order")))
	cycle := slices.Clone(topology.Validators)
	random.Shuffle(len(cycle), func(left, right int) { cycle[left], cycle[right] = cycle[right], cycle[left] })
	ownIndex := findHospital(cycle, hospital)
	if ownIndex < 0 {
		return cycle
	}
	order := make([]Gateway, 0, len(cycle)-1)
	for _, offset := range random.Perm(len(cycle) - 1) {
		order = append(order, cycle[(ownIndex+1+offset)%len(cycle)])
	}
	return order
}

// preferFastLinks sorts order by each gateway's rank in it, divided by its hospital's approved link rate. So equal
// rates keep the order, and a gateway's share of the first ranks is about proportional to its rate. No rate counts for
// more than the (f+1)-th highest, so the hospitals neither meet at one validator nor use only faulty ones.
func preferFastLinks(order []Gateway, hospitals []membership.Hospital) {
	rates := map[string]int64{}
	for _, hospital := range membership.ListValidators(hospitals) {
		rates[hospital.Name] = int64(hospital.GetLinkMbitPerSecond())
	}
	if len(rates) == 0 {
		return
	}
	maxRate := slices.Sorted(maps.Values(rates))[len(rates)-identity.GetThreshold(len(rates))]
	keys := make(map[string]float64, len(order))
	for index, gateway := range order {
		// A validator of a later epoch than hospitals has the default rate.
		rate := cmp.Or(rates[gateway.Hospital], membership.DefaultLinkMbitPerSecond)
		keys[gateway.Hospital] = float64(index+1) / float64(min(rate, maxRate))
	}
	slices.SortStableFunc(order, func(left, right Gateway) int {
		return cmp.Compare(keys[left.Hospital], keys[right.Hospital])
	})
}

// Values of Request.Spread. A slow path, or a gateway that two hospitals share, then leaves no link idle.
const (
	// UploadSpread is small because each gateway that a hospital uses disperses batches of its own.
	UploadSpread = 3
	// DownloadSpread uses all validators, because a download needs no chain.
	DownloadSpread = math.MaxInt
)

// SpreadOrder deals order into spread lists and joins them, starting with the list of the workstation at position.
func SpreadOrder(order []Gateway, spread int, position uint16) (dealt []Gateway) {
	spread = max(1, min(spread, len(order)))
	for offset := range spread {
		for index := (int(position) + offset) % spread; index < len(order); index += spread {
			dealt = append(dealt, order[index])
		}
	}
	return dealt
}

func (topology Topology) isValidator(gateway Gateway) bool {
	return slices.ContainsFunc(topology.Validators, func(validator Gateway) bool {
		return validator.Key == gateway.Key
	})
}
