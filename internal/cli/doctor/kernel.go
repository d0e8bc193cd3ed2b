package doctor

import (
	"fmt"
	"runtime"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
)

// CheckKernels names the kernels in use, and warns if the build left out those of this architecture.
func CheckKernels() Finding {
	detail := fmt.Sprintf("field arithmetic %s, masks %s", field.GetKernelName(), prg.GetKernelName())
	if field.HasSIMD || runtime.GOARCH != "amd64" {
		return newSuccess("kernels", "%s", detail)
	}
	return Finding{"kernels", SeverityWarning, detail + "; built without GOEXPERIMENT=simd, so rounds are slower",
		"Build with 'make build', or with 'GOEXPERIMENT=simd go build'."}
}
