package mask

import (
	"fmt"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/prg"
)

// AddSecondLayer gives a new graph a second mask layer, whose publicKeys are by position.
func (graph *Graph) AddSecondLayer(publicKeys []escrow.Point) { graph.secondKeys = publicKeys }

func (graph *Graph) countLayers() int { return 1 + min(1, len(graph.secondKeys)) }

// getMember returns the member at position with its public key of layer.
func (graph *Graph) getMember(layer, position int) Member {
	member := graph.members[position]
	if layer > 0 {
		member.MaskPublicKey = graph.secondKeys[position]
	}
	return member
}

// Neighborhood holds all public values on which the masks of one member depend.
type Neighborhood struct {
	Context Context
	// Layers lists, for each mask layer, the member and then its neighbors.
	Layers [][]Member
}

// GetNeighborhood returns the neighborhood of the member at position.
func (graph *Graph) GetNeighborhood(position int) Neighborhood {
	neighborhood := Neighborhood{Context: graph.context, Layers: make([][]Member, graph.countLayers())}
	for _, listed := range append([]int{position}, graph.ListNeighbors(position)...) {
		for layer, members := range neighborhood.Layers {
			neighborhood.Layers[layer] = append(members, graph.getMember(layer, listed))
		}
	}
	return neighborhood
}

// ListTerms returns the terms that the member adds to its update in layer: the self mask in layer 0, and one pair mask
// for each neighbor. It reads only the mask key of layer and the self-mask seed, and is constant-time in them.
func (neighborhood Neighborhood) ListTerms(layer int, secrets *escrow.Secrets) (terms []prg.Term, err error) {
	context := neighborhood.Context
	member := neighborhood.Layers[layer][0]
	maskKey, err := member.decodeMaskKey(secrets[escrow.SelectMaskKey(layer)])
	if err != nil {
		return nil, err
	}
	if layer == 0 {
		terms = append(terms, prg.Term{Seed: context.deriveSelfSeed(member.Workstation, secrets[escrow.SelfMaskSeed])})
	}
	for _, neighbor := range neighborhood.Layers[layer][1:] {
		sharedPoint, isValid := neighbor.MaskPublicKey.ComputeSharedPoint(maskKey)
		if !isValid {
			return nil, neighbor.newPublicKeyError()
		}
		terms = append(terms, context.hashPairTerm(member.Workstation, neighbor.Workstation, sharedPoint))
	}
	return terms, nil
}

func (context Context) deriveSelfSeed(workstation uint32, selfMaskSeed escrow.Scalar) prg.Seed {
	return prg.Seed(context.Domain.Hash("self-mask", context.Roster, context.Model, workstation, selfMaskSeed))
}

func (graph *Graph) derivePairTerm(position, neighbor int, sharedPoint escrow.SharedPoint) prg.Term {
	members := graph.members
	return graph.context.hashPairTerm(members[position].Workstation, members[neighbor].Workstation, sharedPoint)
}

func (member Member) newPublicKeyError() error {
	return fmt.Errorf("workstation=%d: mask public key %x is the identity or not on the curve",
		member.Workstation, member.MaskPublicKey)
}

// DecodePublicKey returns the member's mask public key, which is never the identity.
func (member Member) DecodePublicKey() (*edwards25519.Point, error) {
	point, err := member.MaskPublicKey.Decode()
	if err != nil || escrow.IsIdentity(point) {
		return nil, member.newPublicKeyError()
	}
	return point, nil
}

// decodeMaskKey also checks the key against the roster, because a wrong key would silently corrupt the aggregate.
func (member Member) decodeMaskKey(encoding escrow.Scalar) (*edwards25519.Scalar, error) {
	publicKey, err := member.DecodePublicKey()
	if err != nil {
		return nil, err
	}
	key, err := encoding.Decode()
	if err != nil || new(edwards25519.Point).ScalarBaseMult(key).Equal(publicKey) != 1 {
		return nil, fmt.Errorf("workstation=%d: mask key does not match public key %x on the roster",
			member.Workstation, member.MaskPublicKey)
	}
	return key, nil
}
