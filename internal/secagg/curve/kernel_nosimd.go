//go:build !(goexperiment.simd && amd64)

package curve

const noKernelMessage = "curve: element arithmetic was called in a build without vector kernels"

func detectKernel() kernel { return kernelNone }

func (*element) add(_, _ *element)           { panic(noKernelMessage) }
func (*element) subtract(_, _ *element)      { panic(noKernelMessage) }
func (*element) multiply(_, _ *element)      { panic(noKernelMessage) }
func (*element) square(*element)             { panic(noKernelMessage) }
func (*element) carry()                      { panic(noKernelMessage) }
func (*element) combine([]element, []vector) { panic(noKernelMessage) }
