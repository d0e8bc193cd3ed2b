package escrow

import "filippo.io/edwards25519"

// lagrangeTable holds, at [i][j], the factor x_j/(x_j-x_i) that validator j contributes to the Lagrange coefficient
// of validator i at zero. With it, a new set of holders costs no inversion.
type lagrangeTable [][]edwards25519.Scalar

func newLagrangeTable(validatorCount int) lagrangeTable {
	inverses := map[int]*edwards25519.Scalar{}
	for difference := 1; difference <= validatorCount; difference++ {
		inverses[difference] = edwards25519.NewScalar().Invert(newSmallScalar(difference))
		inverses[-difference] = edwards25519.NewScalar().Negate(inverses[difference])
	}
	table := make(lagrangeTable, validatorCount)
	for holder := range table {
		table[holder] = make([]edwards25519.Scalar, validatorCount)
		table[holder][holder] = *newSmallScalar(1)
		for other := range table {
			if other != holder {
				argument := getEvaluationPoint(other)
				table[holder][other].Multiply(newSmallScalar(argument), inverses[argument-getEvaluationPoint(holder)])
			}
		}
	}
	return table
}

// computeCoefficients returns the weights with which the shares of holders, by validator index, sum to the secret.
func (table lagrangeTable) computeCoefficients(holders []int) []edwards25519.Scalar {
	coefficients := make([]edwards25519.Scalar, len(holders))
	for index, holder := range holders {
		coefficient := coefficients[index].Set(&table[holder][holders[0]])
		for _, other := range holders[1:] {
			coefficient.Multiply(coefficient, &table[holder][other])
		}
	}
	return coefficients
}

func computeInnerProduct(left, right []edwards25519.Scalar) (sum edwards25519.Scalar) {
	var product edwards25519.Scalar
	for index := range left {
		sum.Add(&sum, product.Multiply(&left[index], &right[index]))
	}
	return sum
}
