package nodetest

// SetSlowdown makes the run clock of each validator slowdown times slower than the virtual time, as an overload does.
// The test itself delays the work.
func (cluster *Cluster) SetSlowdown(slowdown float64) {
	for _, validator := range cluster.Validators {
		validator.SetSlowdown(slowdown)
	}
}

// SetSlowdown is that of Cluster for one validator.
func (validator *Validator) SetSlowdown(slowdown float64) {
	validator.runClock.SetSlowdown(validator.cluster.GetTime().Add(validator.ClockOffset), slowdown)
}

// SetMachineSaturated tells each validator whether it shares saturated cores with other processes.
func (cluster *Cluster) SetMachineSaturated(isSaturated bool) {
	for _, validator := range cluster.Validators {
		validator.runClock.SetMachineSaturated(isSaturated)
	}
}
