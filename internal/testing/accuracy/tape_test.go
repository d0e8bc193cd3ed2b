package accuracy

import "math"

// variable is a value with its index on a tape. The index of a constant is 0.
type variable struct {
	value float64
	index int
}

// operation holds the derivatives of a variable by its two arguments.
type operation struct {
	arguments   [2]int
	derivatives [2]float64
}

// tape records operations for reverse-mode differentiation.
type tape struct{ operations []operation }

// noTape only computes values.
var noTape *tape

func (tape *tape) record(value float64, left, right variable, leftDerivative, rightDerivative float64) variable {
	if tape == nil {
		return variable{value: value}
	}
	tape.operations = append(tape.operations,
		operation{[2]int{left.index, right.index}, [2]float64{leftDerivative, rightDerivative}})
	return variable{value, len(tape.operations)}
}

func (tape *tape) listParameters(tensors []tensor) (parameters [][]variable) {
	for _, tensor := range tensors {
		variables := listConstants(tensor.values)
		for index, constant := range variables {
			variables[index] = tape.record(constant.value, variable{}, variable{}, 0, 0)
		}
		parameters = append(parameters, variables)
	}
	return parameters
}

func listConstants(values []float64) []variable {
	constants := make([]variable, len(values))
	for index, value := range values {
		constants[index].value = value
	}
	return constants
}

// addGradients adds the derivatives of result by parameters to gradients.
func (tape *tape) addGradients(result variable, parameters [][]variable, gradients [][]float64) {
	adjoints := make([]float64, len(tape.operations)+1)
	adjoints[result.index] = 1
	for index := result.index; index > 0; index-- {
		for position, argument := range tape.operations[index-1].arguments {
			adjoints[argument] += adjoints[index] * tape.operations[index-1].derivatives[position]
		}
	}
	for index, variables := range parameters {
		for element, parameter := range variables {
			gradients[index][element] += adjoints[parameter.index]
		}
	}
}

// addScaled returns left + factor·right.
func (tape *tape) addScaled(left, right variable, factor float64) variable {
	return tape.record(left.value+factor*right.value, left, right, 1, factor)
}

func (tape *tape) multiply(left, right variable) variable {
	return tape.record(left.value*right.value, left, right, right.value, left.value)
}

func (tape *tape) computeTanh(argument variable) variable {
	value := math.Tanh(argument.value)
	return tape.record(value, argument, variable{}, 1-value*value, 0)
}

func (tape *tape) computeSigmoid(argument variable) variable {
	value := computeSigmoid(argument.value)
	return tape.record(value, argument, variable{}, value*(1-value), 0)
}

func (tape *tape) computeLogarithm(argument variable) variable {
	return tape.record(math.Log(argument.value), argument, variable{}, 1/argument.value, 0)
}

// multiplyMatrix returns the product of vector with each row of matrix.
func (tape *tape) multiplyMatrix(matrix, vector []variable) []variable {
	products := make([]variable, len(matrix)/len(vector))
	for column, factor := range vector {
		for row := 0; row < len(products) && factor != (variable{}); row++ {
			products[row] = tape.addScaled(products[row], tape.multiply(matrix[row*len(vector)+column], factor), 1)
		}
	}
	return products
}

func mapVariables(variables []variable, compute func(variable) variable) []variable {
	for index, argument := range variables {
		variables[index] = compute(argument)
	}
	return variables
}
