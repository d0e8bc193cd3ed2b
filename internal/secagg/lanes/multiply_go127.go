//go:build goexperiment.simd && amd64 && go1.27

package lanes

import "simd/archsimd"

// MultiplyEven returns the 64-bit products of the even lanes.
func MultiplyEven(left, right archsimd.Uint32x8) archsimd.Uint64x4 { return left.MulWidenEven(right) }
