package agent

import (
	"slices"

	"tavora.example/fedledger/workstation"
)

// maxLoggedTensorCount limits the names in one warning.
const maxLoggedTensorCount = 10

// reportLosses warns of the tensors whose training a round ignores.
func (work *participation) reportLosses(trained []byte) {
	// Mask reports an invalid file.
	names, _ := work.round.ListIgnoredTensors(trained)
	work.warnOnce(names, "the trainer changes tensors with the rule kept, whose changes no round applies")
}

// reportInexactTensors names the tensors of this workstation that may have made the round inexact.
func (work *participation) reportInexactTensors(result *workstation.Result) {
	if result.IsInexact && work.record.Clipping != nil {
		work.warnOnce(work.record.Clipping.UnresolvedTensors, "the round is inexact, and has not resolved these "+
			"tensors; standardize the features, give small values their own tensor, or lower a fixed norm_limit")
	}
}

// warnOnce logs message with those of names that no earlier warning has covered.
func (work *participation) warnOnce(names []string, message string) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(work.reportedTensorNames, name)
	})
	if len(names) > 0 {
		work.reportedTensorNames = append(work.reportedTensorNames, names...)
		work.logger.Warn(message, "tensor_count", len(names), "tensors", names[:min(len(names), maxLoggedTensorCount)])
	}
}
