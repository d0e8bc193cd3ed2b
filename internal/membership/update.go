package membership

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/differential"
)

// numberPattern is the grammar of a JSON number, as in a genesis file.
var numberPattern = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?$`)

// ListValues returns the text of each setting, by the name that it has in a genesis file.
func (settings *Settings) ListValues() map[string]string {
	values := map[string]string{}
	for name, field := range settings.indexFields() {
		values[name] = fmt.Sprint(field.Interface())
	}
	values["statistics_limit"] = fmt.Sprint(settings.getStatisticsLimit())
	values["weight_cap_ratio"] = fmt.Sprint(settings.GetWeightCapRatio())
	if settings.isBeforePrivacyPolicies() {
		values["noise_ratio"] = fmt.Sprint(settings.GetLegacyNoiseRatio())
	} else {
		values["update_bits"] = fmt.Sprint(settings.GetUpdateBits())
	}
	values["mask_layer_count"] = fmt.Sprint(settings.GetMaskLayerCount())
	values["investigation_interval"] = fmt.Sprint(settings.GetInvestigationInterval())
	maps.Copy(values, ListOptimizerValues(settings.resolveOptimizer()))
	values["noise_survivor_fraction"] = settings.getNoiseSurvivorFraction().String()
	values["delta"] = fmt.Sprint(settings.GetDelta())
	if !settings.IsDifferential() {
		maps.DeleteFunc(values, func(name, _ string) bool { return slices.Contains(differentialNames, name) })
	}
	return values
}

func (settings *Settings) indexFields() map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for field, value := range reflect.ValueOf(settings).Elem().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fields[name] = value
	}
	if settings.isBeforePrivacyPolicies() {
		delete(fields, "privacy")
		delete(fields, "cohort")
		delete(fields, "update_bits")
		delete(fields, "training_time")
		maps.DeleteFunc(fields, func(name string, _ reflect.Value) bool {
			return slices.Contains(differentialNames, name)
		})
	} else {
		delete(fields, "noise_ratio")
	}
	return fields
}

// Update parses values, in the form of ListValues, into the settings that they name. It does not call Validate.
func (settings *Settings) Update(values map[string]string) error {
	if err := settings.checkPrivacyValues(values); err != nil {
		return err
	}
	fields := settings.indexFields()
	examples := settings.ListValues()
	// The algorithms' learning rates have different units, so one does not carry over to another algorithm.
	if algorithm, isSet := values["server_optimizer"]; isSet && algorithm != examples["server_optimizer"] {
		settings.ServerLearningRate = 0
	}
	if privacy, isSet := values["privacy"]; isSet {
		settings.Cohort = ""
		if Privacy(privacy) != PrivacyDifferential {
			settings.clearDifferential()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		field, isKnown := fields[name]
		if !isKnown {
			names := strings.Join(slices.Sorted(maps.Keys(fields)), ", ")
			return fmt.Errorf("setting %q is unknown, expected one of %s", name, names)
		}
		if !parseSetting(field.Addr().Interface(), values[name]) {
			return fmt.Errorf("%s is %q, expected a value like %s", name, values[name], cmp.Or(examples[name], "0.25"))
		}
	}
	return nil
}

// parseSetting leaves an unspecified value in target if text is invalid.
func parseSetting(target any, text string) (isValid bool) {
	var err error
	switch target := target.(type) {
	case *Duration:
		return target.UnmarshalText([]byte(text)) == nil
	case *string:
		*target = text
		return true
	case *Privacy:
		return parseSetting((*string)(target), text)
	case *differential.Unit:
		return parseSetting((*string)(target), text)
	case *differential.Decimal:
		return target.UnmarshalText([]byte(text)) == nil
	case *int:
		*target, err = strconv.Atoi(text)
	case *float64:
		*target, err = strconv.ParseFloat(text, 64)
	case **float64:
		// Copies of the settings share the old pointer.
		*target = new(float64)
		return parseSetting(*target, text)
	default:
		panic(fmt.Sprintf("membership: a setting of type %T has no parser", target))
	}
	return err == nil && numberPattern.MatchString(text)
}
