package workstation

// ExpandTies returns global, a result of GetModel, with a copy of each tied tensor that it omits. It returns global
// itself if the copies would exceed the limit on a model's parameters.
func (task *Task) ExpandTies(global []byte) ([]byte, error) {
	return task.opening.Manifest.ExpandTies(global)
}

// ListIgnoredTensors returns the kept tensors that trained has changed, and whose changes Mask therefore ignores.
func (round *Round) ListIgnoredTensors(trained []byte) ([]string, error) {
	return round.opening.Manifest.ListIgnoredTensors(round.getCachedModel(), trained)
}
