package membership

import (
	"fmt"

	"tavora.example/fedledger/internal/model"
)

// zeroIsDefaultNames lists the settings whose stored zero value selects the default, and is outside their range.
var zeroIsDefaultNames = []string{
	"investigation_interval", "mask_layer_count", "server_learning_rate", "server_optimizer", "statistics_limit",
	"update_bits", "weight_cap_ratio", "noise_survivor_fraction", "delta",
}

// UpdateExplicitly is Update, but refuses a value that would select the default instead of itself. A change of
// optimizer also resets the momentum.
func (settings *Settings) UpdateExplicitly(values map[string]string) error {
	if algorithm, isSet := values["server_optimizer"]; isSet {
		settings.resetMomentum(model.Algorithm(algorithm))
	}
	if err := settings.Update(values); err != nil {
		return err
	}
	fields := settings.indexFields()
	for _, name := range zeroIsDefaultNames {
		if text, isSet := values[name]; isSet && fields[name].IsZero() {
			return fmt.Errorf("%s is %q, which is outside its range; the default is %s",
				name, text, settings.ListValues()[name])
		}
	}
	return nil
}
