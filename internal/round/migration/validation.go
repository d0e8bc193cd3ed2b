package migration

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

const (
	maxWorkstationCount = 100_000
	namesPerQuota       = 3
	maxSampleCount      = 1 << 24
)

// validateMembership makes its checks in their original order, because the first failure is the logged reason of a
// rejected proposal.
func validateMembership(members *membership.Membership) error {
	if err := checkLimits(members); err != nil {
		return err
	}
	seen := uniquenessCheck{labels: map[string]bool{}, owners: map[identity.PublicKey]string{}}
	enrolledCounts := map[string]int{}
	nameCounts := map[string]int{}
	for _, workstation := range members.Workstations {
		if err := seen.addWorkstation(members, workstation); err != nil {
			return err
		}
		nameCounts[workstation.Hospital]++
		if !workstation.IsRevoked {
			enrolledCounts[workstation.Hospital]++
		}
	}
	reservedCount := len(members.Workstations)
	enrolledSamples := members.SumEnrolledSamples()
	for index, hospital := range members.Hospitals {
		if err := seen.addHospital(members.Hospitals[:index], hospital, enrolledCounts[hospital.Name]); err != nil {
			return err
		}
		quota := hospital.SampleQuota
		if quota > maxWorkstationCount*maxSampleCount || quota != 0 && enrolledSamples[hospital.Name] > quota {
			return errRefused
		}
		reservedCount += max(0, namesPerQuota*hospital.Quota-nameCounts[hospital.Name])
	}
	if reservedCount > maxWorkstationCount {
		return fmt.Errorf("the quotas reserve %d workstation names (%d for each unit), expected at most %d",
			reservedCount, namesPerQuota, maxWorkstationCount)
	}
	for _, auditor := range members.Auditors {
		if err := seen.addMember("auditor", auditor.Name, &auditor.Key); err != nil {
			return err
		}
	}
	return nil
}

func checkLimits(members *membership.Membership) error {
	const (
		minTimeout = membership.Duration(100 * time.Millisecond)
		maxTimeout = membership.Duration(7 * 24 * time.Hour)
	)
	settings := &members.Settings
	hospitalCount := len(members.Hospitals)
	_, hasMoments := optimizerMomentCounts[model.Algorithm(settings.ServerOptimizer)]
	isOptimizerKnown := hasMoments || cmp.Or(settings.ServerOptimizer, "fedavg") == "fedavg"
	if !isOptimizerKnown || settings.Metrics != "" && len(settings.ListMetrics()) == 0 {
		return errRefused
	}
	// An absent setting stands for a valid default.
	valid := new(0.5)
	return cmp.Or(
		checkRange("the number of hospitals", hospitalCount, 4, 148),
		checkRange("the number of workstations", len(members.Workstations), 0, maxWorkstationCount),
		checkRange("the number of auditors", len(members.Auditors), 0, 1000),
		checkRange("round_period", settings.RoundPeriod, 0, maxTimeout),
		checkRange("check_in_timeout", settings.CheckInTimeout, minTimeout, maxTimeout),
		checkRange("submit_timeout", settings.SubmitTimeout, minTimeout, maxTimeout),
		checkRange("grace_period", settings.GracePeriod, minTimeout, maxTimeout),
		checkRange("min_neighbor_hospitals", getMinNeighborHospitals(members),
			identity.GetThreshold(hospitalCount), identity.GetQuorum(hospitalCount)-1),
		checkRange("min_survivor_fraction", settings.MinSurvivorFraction, 0.01, 1),
		checkRange("max_sample_count", settings.MaxSampleCount, 1, maxSampleCount),
		checkRange("max_batch_size", settings.MaxBatchSize, 1, 1024),
		checkRange("own_batch_budget", settings.OwnBatchLimit, 2, 1024),
		checkRange("guest_batch_budget", settings.RemoteBatchLimit, 0, 1024),
		checkRange("retained_rounds", settings.RetainedRounds, 2, 4096),
		checkRange("investigation_interval", settings.InvestigationInterval, 0, 1e9),
		checkRange("norm_limit", cmp.Or(settings.NormLimit, *valid), 0x1p-40, 0x1p40),
		checkRange("statistics_limit", cmp.Or(settings.StatisticsLimit, *valid), 1e-3, 1e6),
		checkRange("noise_ratio", *cmp.Or(settings.NoiseRatio, valid), 0, 16),
		checkRange("server_learning_rate", cmp.Or(settings.ServerLearningRate, *valid), 1e-12, 1e3),
		checkRange("server_momentum", *cmp.Or(settings.ServerMomentum, valid), 0, 0.99999),
		checkRange("server_beta2", *cmp.Or(settings.ServerBeta2, valid), 0, 0.99999),
		checkRange("server_tau", *cmp.Or(settings.ServerTau, valid), 1e-12, 1e3),
		members.Configuration.Validate(),
	)
}

func checkRange[T ~int | ~int64 | ~float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
}

func getMinNeighborHospitals(members *membership.Membership) int {
	faultLimit := identity.GetFaultLimit(len(members.Hospitals))
	return cmp.Or(members.Settings.MinNeighborHospitals, faultLimit+1+faultLimit/4)
}

type uniquenessCheck struct {
	labels map[string]bool
	owners map[identity.PublicKey]string
}

// addMember requires a valid name that is new in role, and a new key unless key is nil.
func (seen uniquenessCheck) addMember(role, name string, key *identity.PublicKey) error {
	label := role + ` "` + name + `"`
	switch {
	case membership.ValidateName(name) != nil || key != nil && key.HasSmallOrder():
		return errRefused
	case seen.labels[label]:
		return fmt.Errorf("%s is listed twice", label)
	case key == nil:
	case seen.owners[*key] != "":
		return fmt.Errorf("%s has the same key as %s", label, seen.owners[*key])
	default:
		seen.owners[*key] = label
	}
	seen.labels[label] = true
	return nil
}

func (seen uniquenessCheck) addWorkstation(members *membership.Membership, workstation membership.Workstation) error {
	if workstation.IsRevoked {
		return seen.addMember("workstation", workstation.Name, nil)
	}
	if count := int(workstation.MaxSampleCount); count < 1 || count > members.Settings.MaxSampleCount {
		return errRefused
	}
	return seen.addMember("workstation", workstation.Name, &workstation.Key)
}

func (seen uniquenessCheck) addHospital(
	earlier []membership.Hospital, hospital membership.Hospital, enrolledCount int,
) error {
	if membership.ValidateAddress(hospital.Address) != nil || hospital.ShareKey.Validate() != nil {
		return errRefused
	}
	if err := seen.addMember("hospital", hospital.Name, &hospital.Key); err != nil {
		return err
	}
	for _, other := range earlier {
		if prefix := other.Key.GetPrefix(); prefix == hospital.Key.GetPrefix() {
			return fmt.Errorf("the keys of hospitals %s and %s have the same first %d bytes",
				quoteName(other.Name), quoteName(hospital.Name), len(prefix))
		}
	}
	if enrolledCount > hospital.Quota || hospital.Quota > maxWorkstationCount {
		return fmt.Errorf("hospital %s: quota is %d, expected %d (its enrolled workstations) to %d",
			quoteName(hospital.Name), hospital.Quota, enrolledCount, maxWorkstationCount)
	}
	standby := hospital.Standby
	if !standby.IsEnrolled() {
		return nil
	}
	for _, address := range []string{standby.Address, cmp.Or(standby.LocalAddress, standby.Address)} {
		if membership.ValidateAddress(address) != nil {
			return errRefused
		}
	}
	return seen.addMember("the standby gateway of hospital", hospital.Name, &standby.Key)
}

// quoteName equals the verb %q for a valid name or address, and needs no Unicode table.
func quoteName(name string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(name) + `"`
}
