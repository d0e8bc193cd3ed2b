package golden_test

import (
	"math/rand/v2"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

var (
	key          = identity.NewKeyFromSeed([32]byte{1})
	committee    = &identity.Committee{Ledger: wire.Digest{2}, Epoch: 3, Keys: []identity.PublicKey{key.GetPublicKey()}}
	domain       = committee.GetDomain(4)
	firstDigest  = wire.Digest{5}
	secondDigest = wire.Digest{6}
)

func addDigests(vectors golden.Vectors) {
	references := *golden.NewSample[[]safety.Reference]()
	vectors["hash/acknowledgement"] = protocol.ComputeAcknowledgementDigest(domain, firstDigest, protocol.Bitmap{7})
	vectors["hash/batch-binding"] = protocol.ComputeBatchBinding(domain, firstDigest, []byte{7})
	vectors["hash/block"] = golden.NewSample[safety.Header]().ComputeDigest(committee)
	vectors["hash/snapshot-parts"] = round.NewEncodedSnapshot([]byte{1}, []byte{2}, []byte{3}).ComputeDigest()
	vectors["hash/block-contents"] = safety.NewBlock(committee, safety.Header{}, 1, references).Header.Contents
	vectors["hash/budget-report"] = golden.NewSample[protocol.BudgetReport]().ComputeDigest(domain, 7)
	vectors["hash/challenge"] = golden.NewSample[protocol.BatchCommitment]().ComputeChallenge(domain)
	vectors["hash/check-in"] = golden.NewSample[protocol.CheckIn]().ComputeDigest(domain)
	vectors["hash/check-in-group"] = golden.NewSample[protocol.CheckInGroup]().ComputeDigest(domain)
	vectors["hash/clipped-contribution"] = protocol.AddClippingFlag(domain, firstDigest, true)
	vectors["hash/contribution"] = protocol.ComputeContributionDigest(domain, 7, firstDigest, secondDigest)
	vectors["hash/genesis"] = golden.NewSample[membership.Charter]().ComputeLedgerID()
	vectors["hash/contribution-provenance"] = protocol.AddProvenance(domain, firstDigest, 3,
		*golden.NewSample[protocol.Provenance]())
	vectors["hash/study-terms"] = golden.NewSample[membership.Terms]().ComputeDigest(wire.Digest{1})
	vectors["hash/study-consent"] = golden.NewSample[membership.Consent]().ComputeDigest(wire.Digest{1})
	vectors["hash/privacy-acceptance"] = golden.NewSample[membership.Acceptance]().ComputeDigest(wire.Digest{1})
	vectors["hash/governance-proposal"] = golden.NewSample[governance.Proposal]().ComputeDigest()
	vectors["hash/manifest"] = golden.NewSample[protocol.BatchManifest]().ComputeDigest(domain)
	vectors["hash/payload"] = golden.NewSample[protocol.Payload]().ComputeDigest(domain.Ledger)
	vectors["hash/timeout"] = safety.ComputeTimeoutDigest(committee, 7, 8)
	boundCommittee := *committee
	boundCommittee.BindKeys(wire.Digest{1})
	vectors["hash/committee-statement"] = safety.ComputeTimeoutDigest(&boundCommittee, 7, 8)
	hasher := protocol.NewUpdateHasher(domain)
	requireValue(hasher.Write([]byte{7}))
	vectors["hash/update"] = hasher.GetDigest()
	vectors["root/ciphertexts"] = protocol.BuildCiphertextTree([][]byte{{7}, {8}, {9}}).GetRoot()
	var frontier auditlog.Frontier
	for _, entry := range []string{"first", "second", "third"} {
		frontier.Append([]byte(entry))
	}
	vectors["root/log"] = frontier.GetRoot()
}

// addSignatures covers the two forms of signature: of a digest, and of a checkpoint's text.
func addSignatures(vectors golden.Vectors) {
	vectors["hash/founding"] = (&membership.Charter{}).Sign(key)
	vectors["hash/key-possession"] = governance.ProvePossession(key, "hospital")
	vectors["signature/digest"] = key.Sign(firstDigest)
	head := auditlog.Head{Ledger: committee.Ledger, Epoch: committee.Epoch, Size: 7, Root: firstDigest}
	attestations := []identity.Attestation{{Signature: head.Sign(key)}}
	vectors["signature/checkpoint"] = head.FormatCheckpoint(committee, attestations)
}

func addMasks(vectors golden.Vectors) {
	// With this many members, the graph leaves out some pairs of different hospitals.
	const memberCount, hospitalCount = 80, 4
	shareKey := escrow.DeriveShareKey([32]byte{7}).GetPublicKey()
	random := rand.NewChaCha8([32]byte{8})
	var deals []*escrow.Deal
	var members []mask.Member
	for id := range uint32(memberCount) {
		scheme := escrow.Scheme{Threshold: 2, MaskLayerCount: 1}
		deal := requireValue(escrow.NewDeal(random, domain, id, scheme, []escrow.PublicShareKey{shareKey, shareKey}))
		deals = append(deals, deal)
		members = append(members, mask.Member{
			Workstation:   id,
			Hospital:      identity.HospitalIndex(id % hospitalCount),
			MaskPublicKey: deal.Commitments.GetMaskPublicKey(),
		})
	}
	graph := mask.NewGraph(domain, firstDigest, secondDigest, members, 60)
	terms := requireValue(graph.GetNeighborhood(1).ListTerms(0, &deals[1].Secrets))
	masked := make([]uint32, prg.TileLength+4)
	prg.NewMaskSet(terms).AddTo(masked, 0)
	vectors["escrow/commitments"] = deals[1].Commitments
	vectors["escrow/share-key"] = shareKey
	vectors["hash/neighbor-graph"] = graph.ListNeighbors(1)
	ring := make([]mask.Member, 70)
	for index := range ring {
		ring[index].Hospital = identity.HospitalIndex(index)
	}
	vectors["hash/hospital-ring"] = mask.NewGraph(domain, firstDigest, secondDigest, ring, 4).ListNeighbors(0)
	vectors["hash/self-mask"] = terms[0]
	vectors["hash/pair-mask"] = terms[1]
	vectors["mask/across-tiles"] = masked[prg.TileLength-4:]
}

func addShards(vectors golden.Vectors) {
	update := []uint32{1, 2, 3, 4, 5}
	layout := dispersal.NewLayout(len(update), 4)
	shards := layout.Encode(update)
	decoder := layout.NewSumDecoder(firstDigest)
	vectors["hash/batch-fingerprint-coefficients"] = layout.FingerprintVector(firstDigest, update)
	vectors["hash/sum-fingerprint-coefficients"] = requireValue(decoder.Fingerprint(shards[0], len(shards[0])))
	vectors["hash/fragment"] = protocol.HashFragment(domain, []byte{1})
	vectors["hash/shard"] = dispersal.CommitShards(domain, shards).GetRoot()
	vectors["value/shards"] = shards
}

func addSeeds(vectors golden.Vectors) {
	closure := round.Closure{Roster: &round.Roster{Bytes: []byte{7}}, IsCredited: []bool{true, false}}
	closure.Roster.Domain = domain
	vectors["hash/norm-test-seed"] = closure.ComputeSeed([]escrow.Scalar{{8}, {9}})
	var isSampled []bool
	for index := range byte(32) {
		result := &protocol.Result{IsModelApplied: true, Seed: wire.Digest{index}}
		trigger := investigation.Policy{Interval: 2}.FindTrigger(&protocol.Roster{MaskLayerCount: 2}, result)
		isSampled = append(isSampled, trigger != "")
	}
	vectors["hash/investigation-sample"] = isSampled
	topology := failover.Topology{Ledger: domain.Ledger}
	for _, name := range "abcdefghij" {
		topology.Validators = append(topology.Validators, failover.Gateway{Hospital: string(name)})
	}
	var order []string
	for _, gateway := range topology.ListRemoteGateways(domain.Round, "a") {
		order = append(order, gateway.Hospital)
	}
	vectors["hash/failover-order"] = order
	secret := submission.DeriveMetricSecret(identity.NewKeyFromSeed([32]byte{7}))
	vectors["hash/metric-secret"] = secret
	vectors["hash/metric-weight"] = model.Encoding{MetricSecret: secret}.DrawWeightFactor(model.Metric{Name: "loss"})
}
