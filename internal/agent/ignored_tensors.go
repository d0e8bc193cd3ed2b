package agent

import "slices"

// maxLoggedTensorCount limits the names in one warning.
const maxLoggedTensorCount = 10

// reportIgnoredTensors warns once of each kept tensor that the trainer changes.
func (work *participation) reportIgnoredTensors(trained []byte) {
	// Mask reports an invalid file.
	names, _ := work.round.ListIgnoredTensors(trained)
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(work.ignoredTensorNames, name) })
	if len(names) > 0 {
		work.ignoredTensorNames = append(work.ignoredTensorNames, names...)
		work.logger.Warn("the trainer changes tensors with the rule kept, whose changes no round applies",
			"tensor_count", len(names), "tensors", names[:min(len(names), maxLoggedTensorCount)])
	}
}
