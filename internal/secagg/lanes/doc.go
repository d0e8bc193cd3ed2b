// Package lanes hides the differences between the simd/archsimd packages of Go 1.26 and 1.27, so that each vector
// kernel is written once. It is empty unless the target is amd64 with GOEXPERIMENT=simd.
//
// Go 1.27 renamed every load and store. Dereferencing a pointer to a vector compiles to the same instruction in both
// versions, so kernels read and write through the View functions. Each one panics if its slice is too short.
package lanes
