package privacy

import (
	"encoding/binary"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// With 7 hospitals, f is 2, the quorum is 5, and both the share threshold and min_neighbor_hospitals are 3.
const (
	hospitalCount           = 7
	faultLimit              = 2
	workstationsPerHospital = 2
)

// coalition is the first size hospitals. It also gets every check-in and masked update, as if all honest workstations
// had failed over to its gateways.
type coalition struct {
	*nodetest.Cluster
	size int
	// scalars maps the commitment of each scalar that the coalition has seen to that scalar.
	scalars      map[escrow.Point]escrow.Scalar
	isSeen       map[escrow.Scalar]bool
	scannedCount int
}

// newCoalition returns the coalition and its victim, the last workstation.
func newCoalition(
	t *testing.T, size int, adjustments ...func(*membership.Settings),
) (*coalition, *nodetest.Workstation) {
	cluster := nodetest.NewCluster(t, hospitalCount, workstationsPerHospital, adjustments...)
	return &coalition{
			Cluster: cluster, size: size, scalars: map[escrow.Point]escrow.Scalar{}, isSeen: map[escrow.Scalar]bool{},
		},
		cluster.Workstations[len(cluster.Workstations)-1]
}

func (coalition *coalition) listHonest() []*nodetest.Workstation {
	return coalition.Workstations[coalition.size*workstationsPerHospital:]
}

func (coalition *coalition) addScalar(scalar escrow.Scalar) {
	if decoded, err := scalar.Decode(); err == nil && !coalition.isSeen[scalar] {
		coalition.isSeen[scalar] = true
		coalition.scalars[escrow.Point(new(edwards25519.Point).ScalarBaseMult(decoded).Bytes())] = scalar
	}
}

// scanBytes takes the scalars in all that looks like a CBOR byte string of scalars, at any offset of data. It knows
// no message format, so it also finds a share that leaks through a new message.
func (coalition *coalition) scanBytes(data []byte) {
	const oneByteLength, twoByteLength = 0x58, 0x59
	for ; len(data) > 3; data = data[1:] {
		length, content := int(data[1]), data[2:]
		if data[0] == twoByteLength {
			length, content = int(binary.BigEndian.Uint16(data[1:])), data[3:]
		} else if data[0] != oneByteLength {
			continue
		}
		if length%escrow.ScalarLength == 0 && length <= len(content) {
			for chunk := range slices.Chunk(content[:length], escrow.ScalarLength) {
				coalition.addScalar(escrow.Scalar(chunk))
			}
		}
	}
}

// collect adds the coalition's messages, its disks, its workstations' secrets and what its keys decrypt.
func (coalition *coalition) collect() {
	for _, envelope := range coalition.Delivered[coalition.scannedCount:] {
		if min(envelope.From, envelope.To) < coalition.size {
			coalition.scanBytes(envelope.Message.Header)
			coalition.scanBytes(envelope.Message.Body)
		}
	}
	coalition.scannedCount = len(coalition.Delivered)
	for _, validator := range coalition.Validators[:coalition.size] {
		validator.Disk.Scan(nil, []byte{0xff}, func(_, value []byte) bool {
			coalition.scanBytes(value)
			return true
		})
		for _, name := range validator.Disk.ListBlobs(custody.BlobDirectory) {
			data, _ := validator.Disk.ReadBlob(custody.BlobDirectory + "/" + name)
			coalition.scanBytes(data)
		}
	}
	for _, workstation := range coalition.Workstations {
		if workstation.Participation == nil {
			continue
		}
		if workstation.Home.Index < coalition.size {
			for _, secret := range coalition.repeatDeal(workstation, workstation.ID).Secrets {
				coalition.addScalar(secret)
			}
		}
		for index, validator := range coalition.Validators[:coalition.size] {
			sealed := escrow.SealedShares{
				Workstation: workstation.ID,
				Commitments: workstation.CheckIn.CheckIn.Commitments,
				Ciphertext:  workstation.CheckIn.Ciphertexts[index],
			}
			opening := workstation.Opening
			if shares := escrow.OpenShares(validator.ShareKey, opening.Domain, opening.GetScheme(), index,
				[]escrow.SealedShares{sealed})[0]; shares != nil {
				for _, share := range shares {
					coalition.addScalar(share)
				}
			}
		}
	}
}

// repeatDeal shares the secrets of workstation again, encrypted for the workstation with id.
func (coalition *coalition) repeatDeal(workstation *nodetest.Workstation, id uint32) *escrow.Deal {
	var recipients []escrow.PublicShareKey
	for _, validator := range coalition.Validators {
		recipients = append(recipients, validator.ShareKey.GetPublicKey())
	}
	opening := workstation.Opening
	deal, err := escrow.NewDeal(workstation.NewSecretSource(), opening.Domain, id, opening.GetScheme(), recipients)
	coalition.RequireNoError(err)
	return deal
}

// findSecret returns a secret of workstation if the coalition has seen it, or enough scalars that are its shares.
func (coalition *coalition) findSecret(
	workstation *nodetest.Workstation, target escrow.Secret,
) (secret escrow.Scalar, isFound bool) {
	commitments := workstation.CheckIn.CheckIn.Commitments
	polynomial := escrow.SelectPolynomial(commitments, faultLimit+1, target)
	if polynomial == nil {
		return secret, false
	}
	constant, err := escrow.Point(polynomial).Decode()
	coalition.RequireNoError(err)
	if secret, isFound = coalition.scalars[escrow.Point(constant.Bytes())]; isFound {
		return secret, true
	}
	messages := make([][]byte, hospitalCount)
	for index := range messages {
		argument, err := escrow.Scalar{byte(index/2 + 1)}.Decode()
		coalition.RequireNoError(err)
		if index%2 == 1 {
			argument.Negate(argument)
		}
		expected := edwards25519.NewIdentityPoint()
		for offset := len(polynomial) - escrow.PointLength; offset >= 0; offset -= escrow.PointLength {
			coefficient, err := escrow.Point(polynomial[offset:]).Decode()
			coalition.RequireNoError(err)
			expected.Add(expected.ScalarMult(argument, expected), coefficient)
		}
		share := coalition.scalars[escrow.Point(expected.Bytes())]
		messages[index] = share[:]
	}
	secrets, isFound := escrow.RecoverSecrets(faultLimit+1,
		[]escrow.RecoveryTarget{{Commitments: commitments, Secret: target}}, messages)
	if !isFound {
		return secret, false
	}
	return secrets[0], true
}

// listKnownSecrets reports which secrets of workstation the coalition can compute.
func (coalition *coalition) listKnownSecrets(workstation *nodetest.Workstation) (hasMaskKey, hasSelfMaskSeed bool) {
	coalition.collect()
	_, hasMaskKey = coalition.findSecret(workstation, escrow.MaskKey)
	_, hasSelfMaskSeed = coalition.findSecret(workstation, escrow.SelfMaskSeed)
	return hasMaskKey, hasSelfMaskSeed
}

// deriveSelfTerm returns the self mask of victim under roster. That depends on no mask key, so any one serves.
func (coalition *coalition) deriveSelfTerm(victim *nodetest.Workstation, roster []byte, seed escrow.Scalar) prg.Term {
	one, err := escrow.Scalar{1}.Decode()
	coalition.RequireNoError(err)
	alone := []mask.Member{{Workstation: victim.ID, MaskPublicKey: escrow.CommitScalar(one)}}
	terms, err := mask.NewGraph(victim.Opening.Domain, wire.HashBytes(roster), victim.Opening.Model, alone, 60).
		GetNeighborhood(0).ListTerms(0, &escrow.Secrets{escrow.MaskKey: escrow.Scalar{1}, escrow.SelfMaskSeed: seed})
	coalition.RequireNoError(err)
	return terms[0]
}

// canUnmask subtracts from masked each mask of victim under roster that the coalition can compute, and reports
// whether that leaves any coordinate of the plaintext.
func (coalition *coalition) canUnmask(victim *nodetest.Workstation, roster []byte, masked []uint32) bool {
	coalition.collect()
	decoded := nodetest.Decode[protocol.Roster](roster)
	members := decoded.Members
	graph := decoded.NewGraph(wire.HashBytes(roster), victim.Opening.Model)
	position := slices.IndexFunc(members, func(member mask.Member) bool { return member.Workstation == victim.ID })
	var terms []prg.Term
	if seed, isFound := coalition.findSecret(victim, escrow.SelfMaskSeed); isFound {
		terms = append(terms, coalition.deriveSelfTerm(victim, roster, seed))
	}
	for layer := range decoded.MaskLayerCount {
		for _, neighbor := range graph.ListNeighbors(position) {
			// Either end's mask key gives the pair mask.
			for _, ends := range [][2]int{{position, neighbor}, {neighbor, position}} {
				owner := coalition.Workstations[members[ends[0]].Workstation]
				if key, isFound := coalition.findSecret(owner, escrow.SelectMaskKey(layer)); isFound {
					secrets := &escrow.Secrets{escrow.MaskKey: key, escrow.SecondMaskKey: key}
					own, err := graph.GetNeighborhood(ends[0]).ListTerms(layer, secrets)
					coalition.RequireNoError(err)
					seed := own[1-layer+slices.Index(graph.ListNeighbors(ends[0]), ends[1])].Seed
					terms = append(terms, prg.Term{Seed: seed, IsNegative: position > neighbor})
					break
				}
			}
		}
	}
	return hasCommonCoordinate(subtractTerms(masked, terms...), reducePlaintext(victim.Plaintext))
}

func subtractTerms(masked []uint32, terms ...prg.Term) []uint32 {
	masks, remainder := make([]uint32, len(masked)), slices.Clone(masked)
	prg.NewMaskSet(terms).AddTo(masks, 0)
	field.SubtractVector(remainder, masks)
	return remainder
}

func reducePlaintext(plaintext []int32) []uint32 {
	reduced := make([]uint32, len(plaintext))
	field.ReduceSigned(reduced, plaintext)
	return reduced
}

func hasCommonCoordinate(left, right []uint32) bool {
	for index := range left {
		if left[index] == right[index] {
			return true
		}
	}
	return false
}
