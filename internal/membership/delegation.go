package membership

import (
	"fmt"
	"maps"
	"slices"
)

// Delegation lets a study's lead set one configuration key: to a number from Min to Max, or to one of Choices. Free
// text cannot be delegated, because it could give each hospital's trainer a different instruction.
type Delegation struct {
	Key     string   `json:"key"`
	Min     string   `json:"min,omitempty"`
	Max     string   `json:"max,omitempty"`
	Choices []string `json:"choices,omitempty"`
}

func (delegation Delegation) String() string {
	if len(delegation.Choices) > 0 {
		return fmt.Sprintf("%s as one of %q", delegation.Key, delegation.Choices)
	}
	return fmt.Sprintf("%s from %s to %s", delegation.Key, delegation.Min, delegation.Max)
}

func (delegation Delegation) allowsValue(text string) bool {
	if len(delegation.Choices) > 0 {
		return slices.Contains(delegation.Choices, text)
	}
	var low, high, value float64
	return parseSetting(&low, delegation.Min) && parseSetting(&high, delegation.Max) && parseSetting(&value, text) &&
		low <= value && value <= high
}

func validateDelegations(delegations []Delegation) error {
	var keys []string
	for _, delegation := range delegations {
		keys = append(keys, delegation.Key)
		values := delegation.Choices
		if len(values) == 0 {
			values = []string{delegation.Min}
		}
		if !delegation.allowsValue(values[0]) || len(delegation.Choices) > 0 && delegation.Min+delegation.Max != "" {
			return fmt.Errorf("the delegation of %q has the range %q to %q, expected either two ascending numbers, "+
				"each with a leading digit, or choices", delegation.Key, delegation.Min, delegation.Max)
		}
		for _, value := range values {
			if err := (Configuration{delegation.Key: value}).Validate(); err != nil {
				return err
			}
		}
	}
	return validateNameSet("delegations", keys)
}

// CheckDelegated requires that the lead may make changes to the configuration. It may remove no key, because the
// trainer's default may be outside the range.
func (plan *Plan) CheckDelegated(changes map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		index := slices.IndexFunc(plan.Delegations, func(delegation Delegation) bool { return delegation.Key == key })
		if index < 0 {
			return fmt.Errorf("the terms of study %q do not delegate the key %q, so only a quorum can set it",
				plan.Name, key)
		}
		delegation := plan.Delegations[index]
		if delegation.allowsValue(changes[key]) {
			continue
		}
		err := fmt.Errorf("%s is %q, but the terms delegate only %v", key, changes[key], delegation)
		if len(delegation.Choices) == 0 && !numberPattern.MatchString(changes[key]) {
			err = fmt.Errorf("%w, as a number with a leading digit, such as 0.001 or 1e-3", err)
		}
		return err
	}
	return nil
}
