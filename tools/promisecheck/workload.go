package main

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// sampleCount is what each simulated workstation claims.
const sampleCount = 1250

// scenarioFile determines what each workstation sent.
type scenarioFile struct {
	Seed               uint64
	Parameters, Rounds int
	Hospitals          []int
	Firewall           string
	HasStandbys        bool               `json:"standby_gateways"`
	WorkstationFaults  []workstationFault `json:"workstation_faults"`
	Studies            []*studyPlan
	Expect             struct {
		Outcomes      []string
		MaxUncredited *int `json:"max_uncredited"`
	}
}

type workstationFault struct {
	Kind              string
	Fraction          float64
	Hospitals, Rounds []int
}

// listHospitals returns the hospital index of each workstation.
func (scenario *scenarioFile) listHospitals() (hospitals []int) {
	for hospital, count := range scenario.Hospitals {
		hospitals = append(hospitals, slices.Repeat([]int{hospital}, count)...)
	}
	return hospitals
}

// hashValues chains SplitMix64 over values.
func hashValues(state uint64, values ...int) uint64 {
	for _, value := range values {
		state += uint64(value) + 0x9e3779b97f4a7c15
		state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
		state = (state ^ state>>27) * 0x94d049bb133111eb
		state ^= state >> 31
	}
	return state
}

// drawUniform returns a number in [0, 1).
func drawUniform(seed uint64, values ...int) float64 {
	return float64(hashValues(seed, values...)>>11) / (1 << 53)
}

func (scenario *scenarioFile) getFault(round, workstation, hospital int) string {
	for index, fault := range scenario.WorkstationFaults {
		if (len(fault.Rounds) == 0 || slices.Contains(fault.Rounds, round)) &&
			(len(fault.Hospitals) == 0 || slices.Contains(fault.Hospitals, hospital)) &&
			drawUniform(scenario.Seed, round, workstation, index) < fault.Fraction {
			return fault.Kind
		}
	}
	return ""
}

// computeAggregate returns the file that holds the plaintext sum of the updates of workstations, in the field.
func (scenario *scenarioFile) computeAggregate(round int, workstations []int, valueBits uint8) []byte {
	hospitals := scenario.listHospitals()
	sum := make([]int64, scenario.Parameters)
	chunkLength := len(sum)/runtime.GOMAXPROCS(0) + 1
	var workers sync.WaitGroup
	for start := 0; start < len(sum); start += chunkLength {
		workers.Go(func() {
			chunk := sum[start:min(start+chunkLength, len(sum))]
			for _, workstation := range workstations {
				key := hashValues(scenario.Seed, round, workstation)
				bitCount := valueBits
				if scenario.getFault(round, workstation, hospitals[workstation]) == garbageFault {
					bitCount = garbageValueBits
				}
				for offset := range chunk {
					word := uint32(key) + (uint32(key>>32)|1)*uint32(start+offset)
					chunk[offset] += int64(int32((word^word>>15)*0x2c1b3c6d) >> (32 - bitCount))
				}
			}
		})
	}
	workers.Wait()
	file := make([]byte, 0, 4*len(sum))
	for _, value := range sum {
		file = binary.LittleEndian.AppendUint32(file, uint32(centerValue(value)))
	}
	return file
}

// centerValue returns the integer nearest to zero that equals value modulo 2³¹−1.
func centerValue(value int64) int64 {
	const modulus = 1<<31 - 1
	switch remainder := value % modulus; {
	case remainder > modulus/2:
		return remainder - modulus
	case remainder < -modulus/2:
		return remainder + modulus
	default:
		return remainder
	}
}

// hashContribution returns what a workstation signs.
func hashContribution(ledger []byte, epoch, round, samples uint64, updateDigest, batchBinding []byte) []byte {
	return hashStatement("contribution", []any{ledger, epoch, round}, samples, updateDigest, batchBinding)
}

// hashDeclarations extends digest, the result of hashContribution, by the optional fields of contribution.
func hashDeclarations(ledger []byte, epoch uint64, digest []byte, contribution *entry) []byte {
	domain := []any{ledger, epoch, contribution.Round}
	if contribution.IsClipped {
		digest = hashStatement("clipped-contribution", domain, digest)
	}
	if contribution.Study == 0 && contribution.TrainerDigest == nil && contribution.DataVersion == "" {
		return digest
	}
	trainer := make([]byte, sha256.Size)
	copy(trainer, contribution.TrainerDigest)
	return hashStatement("contribution-provenance", domain, digest, contribution.Study, trainer,
		contribution.DataVersion)
}

// hashConsent returns what a hospital signs.
func hashConsent(ledger []byte, signed consent) []byte {
	return hashStatement("study-consent", []any{ledger, 0, 0}, signed.Study, signed.TermsDigest,
		append([]string{}, signed.Workstations...), signed.HasLeft, signed.Sequence)
}

// hashStatement takes the ledger, the epoch and the round as domain.
func hashStatement(purpose string, domain []any, values ...any) []byte {
	digest := sha256.Sum256(encodeArray(append([]any{1, "fedledger/" + purpose, domain}, values...)...))
	return digest[:]
}

func encodeArray(values ...any) []byte {
	data, _ := cbor.Marshal(values) // Integers, strings and arrays always encode.
	return data
}
