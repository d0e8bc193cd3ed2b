package escrow

import (
	"slices"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/parallel"
)

// maxWindowLength limits the number of targets in which a faulty validator is searched for before its discovery is
// shared.
const maxWindowLength = 8 * batchLength

// RecoveryTarget names one secret of a workstation.
type RecoveryTarget struct {
	Commitments Commitments
	Secret      Secret
}

// RecoverSecrets returns the secret of each target, or nil and false if it cannot yet recover all of them.
//
// messages is indexed by validator. A message has ScalarLength bytes for each target, all zero where its sender lacks
// the share; a message of any other length counts as absent. A returned secret always matches its commitment, and
// threshold valid shares of each secret always suffice. The result depends on the arguments only.
func RecoverSecrets(threshold int, targets []RecoveryTarget, messages [][]byte) (secrets []Scalar, isComplete bool) {
	state := &recovery{threshold: threshold, targets: targets, messages: messages}
	for index, message := range messages {
		if len(message) == len(targets)*ScalarLength {
			state.senders = append(state.senders, index)
		}
	}
	for index := range targets {
		if state.getPolynomial(index) == nil || !state.hasEnoughShares(index) {
			return nil, false
		}
	}
	state.table = newLagrangeTable(len(messages))
	state.secrets = make([]Scalar, len(targets))

	// Each window runs in parallel under one order of senders. Faulty validators move to the end between windows, so
	// the outcome does not depend on scheduling. The first windows are short because a typical faulty validator
	// falsifies every share.
	isFaulty := make([]bool, len(messages))
	for start, windowLength := 0, 1; start < len(targets); {
		end := min(start+windowLength, len(targets))
		results := make([]batchResult, (end-start+batchLength-1)/batchLength)
		parallel.ForEachRange(end-start, batchLength, func(first, last int) {
			results[first/batchLength] = state.recoverBatch(start+first, start+last)
		})
		start, windowLength = end, min(2*windowLength+batchLength, maxWindowLength)
		for _, result := range results {
			if !result.isComplete {
				return nil, false
			}
			for _, faultySender := range result.faultySenders {
				if !isFaulty[faultySender] {
					isFaulty[faultySender], state.senders = true, moveToEnd(state.senders, faultySender)
				}
			}
		}
	}
	return state.secrets, true
}

type recovery struct {
	threshold int
	targets   []RecoveryTarget
	messages  [][]byte
	// senders lists the validators with a well-formed message in order of preference, known faulty validators last.
	senders []int
	table   lagrangeTable
	secrets []Scalar
}

type batchResult struct {
	isComplete    bool
	faultySenders []int
}

func (state *recovery) getPolynomial(target int) []byte {
	return SelectPolynomial(state.targets[target].Commitments, state.threshold, state.targets[target].Secret)
}

func (state *recovery) getShare(sender, target int) Scalar {
	return Scalar(state.messages[sender][target*ScalarLength:])
}

func (state *recovery) hasEnoughShares(target int) bool {
	shareCount := 0
	for _, sender := range state.senders {
		if state.getShare(sender, target) != (Scalar{}) {
			if shareCount++; shareCount == state.threshold {
				return true
			}
		}
	}
	return false
}

// recoverBatch stores the secrets of the targets in [start, end).
func (state *recovery) recoverBatch(start, end int) batchResult {
	worker := interpolator{recovery: state, senders: slices.Clone(state.senders)}
	secrets := make([]edwards25519.Scalar, end-start)
	commitments := make([]*edwards25519.Point, end-start)
	for offset := range secrets {
		var err error
		commitments[offset], err = Point(state.getPolynomial(start + offset)).Decode()
		if err != nil || !worker.interpolateSecret(&secrets[offset], start+offset, nil) {
			return batchResult{}
		}
	}
	if !verifyCommitments(secrets, commitments) {
		for offset := range secrets {
			if !worker.correctSecret(&secrets[offset], start+offset, commitments[offset]) {
				return batchResult{}
			}
		}
	}
	for offset := range secrets {
		state.secrets[start+offset] = Scalar(secrets[offset].Bytes())
	}
	return batchResult{isComplete: true, faultySenders: worker.faultySenders}
}

// interpolator is the state of one batch. It reuses the Lagrange coefficients while the holders stay the same.
type interpolator struct {
	*recovery
	senders, faultySenders []int
	holders                []int
	previousHolders        []int
	shares                 []edwards25519.Scalar
	coefficients           []edwards25519.Scalar
}

// interpolateSecret sets secret from the first threshold shares of target and reports whether there are that many.
// If points is not nil, it uses only shares that match points and records the senders of the others as faulty
// validators.
func (worker *interpolator) interpolateSecret(
	secret *edwards25519.Scalar, target int, points committedPolynomial,
) bool {
	worker.holders, worker.shares = worker.holders[:0], worker.shares[:0]
	for _, sender := range worker.senders {
		encoding := worker.getShare(sender, target)
		var share edwards25519.Scalar
		if _, err := share.SetCanonicalBytes(encoding[:]); err != nil || encoding == (Scalar{}) {
			continue
		}
		if points != nil && !verifyCommitment(&share, points.computeShareCommitment(sender)) {
			worker.faultySenders = append(worker.faultySenders, sender)
			continue
		}
		worker.holders, worker.shares = append(worker.holders, sender), append(worker.shares, share)
		if len(worker.holders) == worker.threshold {
			if !slices.Equal(worker.holders, worker.previousHolders) {
				worker.previousHolders = slices.Clone(worker.holders)
				worker.coefficients = worker.table.computeCoefficients(worker.holders)
			}
			*secret = computeInnerProduct(worker.coefficients, worker.shares)
			return true
		}
	}
	return false
}

// correctSecret sets secret to the value that matches commitment. It verifies single shares only if the
// senders that it prefers give another value.
func (worker *interpolator) correctSecret(
	secret *edwards25519.Scalar, target int, commitment *edwards25519.Point,
) bool {
	if worker.interpolateSecret(secret, target, nil) && verifyCommitment(secret, commitment) {
		return true
	}
	knownFaultyCount := len(worker.faultySenders)
	points, err := decodeCommittedPolynomial(worker.getPolynomial(target), nil)
	if err != nil || !worker.interpolateSecret(secret, target, points) {
		return false
	}
	for _, faultySender := range worker.faultySenders[knownFaultyCount:] {
		worker.senders = moveToEnd(worker.senders, faultySender)
	}
	return true
}

func moveToEnd(senders []int, sender int) []int {
	return append(slices.DeleteFunc(senders, func(other int) bool { return other == sender }), sender)
}
