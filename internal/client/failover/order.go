package failover

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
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

// preferFastLinks sorts order by the number of times that each hospital's approved link rate can be doubled within the
// (f+1)-th highest. So similar rates keep the order, and the hospitals neither meet at one validator nor use only
// faulty ones. A slower validator gets no share, because the shards already take the same bytes of each downlink.
func preferFastLinks(order []Gateway, hospitals []membership.Hospital) {
	rates := map[string]uint32{}
	for _, hospital := range membership.ListValidators(hospitals) {
		rates[hospital.Name] = hospital.GetLinkMbitPerSecond()
	}
	if len(rates) == 0 {
		return
	}
	maxRate := slices.Sorted(maps.Values(rates))[len(rates)-identity.GetThreshold(len(rates))]
	countDoublings := func(gateway Gateway) int {
		// A validator of a later epoch than hospitals has the default rate.
		rate := cmp.Or(rates[gateway.Hospital], membership.DefaultLinkMbitPerSecond)
		return bits.Len32(max(1, maxRate/rate))
	}
	slices.SortStableFunc(order, func(left, right Gateway) int { return countDoublings(left) - countDoublings(right) })
}

// DownloadSpread is a Request.Spread that uses all validators, because a download needs no chain.
const DownloadSpread = math.MaxInt

// ComputeUploadSpread returns the Request.Spread of the uploads of a hospital with workstationCount on the roster. With
// a wide spread, no gateway gets more than one hospital's bytes when f fail. But each gateway disperses a batch of its
// own, which costs as much as three uploads (journal/silent-validators.md).
func ComputeUploadSpread(workstationCount, validatorCount int) int {
	// minSpread keeps the hospital's link busy beside one slow path.
	const minSpread, maxSpread, uploadsPerGateway = 2, 8, 5
	// A list of SpreadOrder whose gateways have all failed joins the next one, which then ends long after the others.
	const minListLength = 3
	spread := (workstationCount + uploadsPerGateway - 1) / uploadsPerGateway
	return max(minSpread, min(spread, maxSpread, (validatorCount-1)/minListLength))
}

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
