package model

import "fmt"

// listInheritedRules returns, by source name, the rule that each tensor has in previous, which may be nil. A rule that
// only followed from the dtype does not carry over. A new source takes the rule of its first alias.
func (manifest *Manifest) listInheritedRules(previous *Manifest) map[string]Rule {
	rules := map[string]Rule{}
	if previous == nil {
		return rules
	}
	indexes := previous.indexByName()
	for _, spec := range manifest.Tensors {
		index, isFound := indexes[spec.Name]
		if !isFound || !spec.canInheritRule(previous.Tensors[index]) {
			continue
		}
		if _, hasRule := rules[spec.getSourceName()]; spec.TiedTo == "" || !hasRule {
			rules[spec.getSourceName()] = previous.Tensors[index].Rule
		}
	}
	return rules
}

func (spec TensorSpec) canInheritRule(previous TensorSpec) bool {
	if previous.DType.IsFloat() {
		return isAveragable(spec.DType)
	}
	return spec.DType == previous.DType && !previous.IsConstant && !previous.isCounter()
}

// ListDifferences returns one line of text for each tensor that was added, removed or changed since previous, and one
// if the order of the common tensors has changed.
func (manifest *Manifest) ListDifferences(previous *Manifest) []string {
	differences := []string{}
	previousIndexes := previous.indexByName()
	lastIndex := -1
	isReordered := false
	for _, spec := range manifest.Tensors {
		index, isFound := previousIndexes[spec.Name]
		if !isFound {
			differences = append(differences, fmt.Sprintf("%q is added: %s", spec.Name, spec.describeSettings()))
			continue
		}
		isReordered = isReordered || index < lastIndex
		lastIndex = index
		before := previous.Tensors[index].describeSettings()
		if after := spec.describeSettings(); after != before {
			differences = append(differences, fmt.Sprintf("%q changes from %s to %s", spec.Name, before, after))
		}
	}
	indexes := manifest.indexByName()
	for _, spec := range previous.Tensors {
		if _, isFound := indexes[spec.Name]; !isFound {
			differences = append(differences, fmt.Sprintf("%q is removed: %s", spec.Name, spec.describeSettings()))
		}
	}
	if isReordered {
		differences = append(differences, "the order of the tensors changes")
	}
	return differences
}

// describeSettings states every field of spec except its name.
func (spec TensorSpec) describeSettings() string {
	tensor := spec.GetFileTensor()
	text := fmt.Sprintf("%s %v %s", tensor.DType, tensor.Shape, spec.Rule)
	if spec.IsConstant {
		text += ", as a constant"
	}
	if spec.RoundsTowardZero {
		text += ", as a variance"
	}
	if spec.TiedTo != "" {
		text += fmt.Sprintf(", tied to %q", spec.TiedTo)
	}
	return text
}
