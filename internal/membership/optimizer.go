package membership

import (
	"cmp"
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/model"
)

const (
	// defaultServerMomentum applies to FedAdam, and to FedAvgM if that was selected before protocol 4.
	defaultServerMomentum = 0.9
	defaultServerBeta2    = 0.99
	defaultServerTau      = 1e-3
	// defaultAdamLearningRate is a step in the model's units, unlike FedAvgM's factor of 1.
	defaultAdamLearningRate = 3e-3
	maxDecayRate            = 0.99999
	minServerRate           = 1e-12
	maxServerRate           = 1e3
)

// GetOptimizer returns the server optimizer, which is the zero value for FedAvg.
func (settings *Settings) GetOptimizer() model.Optimizer {
	optimizer := settings.resolveOptimizer()
	if optimizer.Algorithm == model.FedAvg {
		return model.Optimizer{}
	}
	return optimizer
}

// resolveOptimizer applies the defaults.
func (settings *Settings) resolveOptimizer() model.Optimizer {
	algorithm := cmp.Or(model.Algorithm(settings.ServerOptimizer), model.FedAvg)
	defaultLearningRate := 1.0
	if algorithm == model.FedAdam {
		defaultLearningRate = defaultAdamLearningRate
	}
	return model.Optimizer{
		Algorithm:    algorithm,
		LearningRate: cmp.Or(settings.ServerLearningRate, defaultLearningRate),
		Momentum:     *cmp.Or(settings.ServerMomentum, new(defaultServerMomentum)),
		Beta2:        *cmp.Or(settings.ServerBeta2, new(defaultServerBeta2)),
		Tau:          *cmp.Or(settings.ServerTau, new(defaultServerTau)),
	}
}

// resetMomentum selects the default momentum of algorithm, unless that is already the optimizer. FedAvgM's is stored
// explicitly, because stored settings without a value mean defaultServerMomentum.
func (settings *Settings) resetMomentum(algorithm model.Algorithm) {
	switch algorithm {
	case settings.resolveOptimizer().Algorithm:
	case model.FedAvgM:
		settings.ServerMomentum = new(model.DefaultFedAvgMMomentum)
	default:
		settings.ServerMomentum = nil
	}
}

// ListOptimizerValues returns the settings that select optimizer, in the form of ListValues.
func ListOptimizerValues(optimizer model.Optimizer) map[string]string {
	if optimizer == (model.Optimizer{}) {
		return map[string]string{"server_optimizer": string(model.FedAvg)}
	}
	return map[string]string{
		"server_optimizer":     string(optimizer.Algorithm),
		"server_learning_rate": fmt.Sprint(optimizer.LearningRate),
		"server_momentum":      fmt.Sprint(optimizer.Momentum),
		"server_beta2":         fmt.Sprint(optimizer.Beta2),
		"server_tau":           fmt.Sprint(optimizer.Tau),
	}
}

func (settings *Settings) validateOptimizer() error {
	optimizer := settings.resolveOptimizer()
	switch optimizer.Algorithm {
	case model.FedAvg, model.FedAvgM, model.FedAdam:
	default:
		return fmt.Errorf("server_optimizer is %q, expected %s, %s or %s",
			optimizer.Algorithm, model.FedAvg, model.FedAvgM, model.FedAdam)
	}
	return errors.Join(
		checkRange("server_learning_rate", optimizer.LearningRate, minServerRate, maxServerRate),
		checkRange("server_momentum", optimizer.Momentum, 0, maxDecayRate),
		checkRange("server_beta2", optimizer.Beta2, 0, maxDecayRate),
		checkRange("server_tau", optimizer.Tau, minServerRate, maxServerRate),
	)
}
