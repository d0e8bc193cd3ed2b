package agent

import "slices"

// maxLoggedTensorCount limits the names in one warning.
const maxLoggedTensorCount = 10

// reportLosses warns of the tensors whose training a round ignores or does not resolve.
func (work *participation) reportLosses(trained []byte) {
	// Mask reports an invalid file.
	names, _ := work.round.ListIgnoredTensors(trained)
	work.warnOnce(names, "the trainer changes tensors with the rule kept, whose changes no round applies")
	work.warnOnce(work.record.Clipping.UnresolvedTensors, "F64 tensors have values so far below their limits that "+
		"their error may exceed 1%; if they matter, standardize the features, or store them in tensors of their own")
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
