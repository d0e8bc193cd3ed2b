package model

import (
	"math"
	"slices"
)

// squareMatrix holds order² values, row by row.
type squareMatrix struct {
	order  int
	values []float64
}

func newSquareMatrix(order int) squareMatrix {
	return squareMatrix{order, make([]float64, order*order)}
}

func (matrix squareMatrix) getRow(index int) []float64 {
	return matrix.values[index*matrix.order:][:matrix.order]
}

func (matrix squareMatrix) transpose() squareMatrix {
	result := newSquareMatrix(matrix.order)
	for index, value := range matrix.values {
		result.getRow(index % matrix.order)[index/matrix.order] = value
	}
	return result
}

func (matrix squareMatrix) squareElements() squareMatrix {
	result := newSquareMatrix(matrix.order)
	for index, value := range matrix.values {
		result.values[index] = value * value
	}
	return result
}

// computeDotProduct uses the first len(left) values of right.
func computeDotProduct(left, right []float64) (sum float64) {
	for index, value := range left {
		sum += float64(value * right[index])
	}
	return sum
}

// computeCholeskyFactor returns the lower triangular L with L·Lᵀ = matrix, if that is symmetric and positive definite.
func (matrix squareMatrix) computeCholeskyFactor() (factor squareMatrix, isPositiveDefinite bool) {
	factor = newSquareMatrix(matrix.order)
	for rowIndex := range matrix.order {
		row := matrix.getRow(rowIndex)
		factorRow := factor.getRow(rowIndex)
		for column, value := range row[:rowIndex] {
			mirror := matrix.getRow(column)
			if math.Abs(value-mirror[rowIndex]) > symmetryTolerance*math.Sqrt(math.Abs(row[rowIndex]*mirror[column])) {
				return squareMatrix{}, false
			}
			pivotRow := factor.getRow(column)
			factorRow[column] = (value - computeDotProduct(factorRow[:column], pivotRow)) / pivotRow[column]
		}
		squaredPivot := row[rowIndex] - sumFloatSquares(factorRow)
		if !isFinite(squaredPivot) || squaredPivot <= 0 {
			return squareMatrix{}, false
		}
		factorRow[rowIndex] = math.Sqrt(squaredPivot)
	}
	return factor, true
}

// solveRows replaces each row x of rows with matrix⁻¹·x. The matrix must be lower triangular.
func (matrix squareMatrix) solveRows(rows []float64) {
	for row := range slices.Chunk(rows, matrix.order) {
		for index := range row {
			coefficients := matrix.getRow(index)
			row[index] = (row[index] - computeDotProduct(row[:index], coefficients)) / coefficients[index]
		}
	}
}

// multiplyRows returns matrix·x for each row x of rows.
func (matrix squareMatrix) multiplyRows(rows []float64) []float64 {
	products := make([]float64, 0, len(rows))
	for row := range slices.Chunk(rows, matrix.order) {
		for index := range matrix.order {
			products = append(products, computeDotProduct(row, matrix.getRow(index)))
		}
	}
	return products
}

// transformPart returns matrix·part for a vector, and matrix·part·matrixᵀ for a matrix of the same order.
func (matrix squareMatrix) transformPart(part []float64) []float64 {
	products := matrix.multiplyRows(part)
	if len(part) == matrix.order {
		return products
	}
	products = matrix.multiplyRows(squareMatrix{matrix.order, products}.transpose().values)
	return squareMatrix{matrix.order, products}.transpose().values
}
