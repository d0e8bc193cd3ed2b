package submission

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
)

// maxFormerAddressCount bounds the former addresses of one validator.
const maxFormerAddressCount = 4

// ListFormerAddresses returns the latest entries of history that have the key of one of current and another address. A
// return to older backups can take a validator back there. history and the result have each key's oldest entry first.
func ListFormerAddresses(history, current []auditlog.EpochValidator) (former []auditlog.EpochValidator) {
	for _, validator := range current {
		var entries []auditlog.EpochValidator
		for _, entry := range slices.Backward(history) {
			isFormer := entry.Key == validator.Key && entry.Address != validator.Address
			if isFormer && len(entries) < maxFormerAddressCount && !slices.Contains(entries, entry) {
				entries = slices.Insert(entries, 0, entry)
			}
		}
		former = append(former, entries...)
	}
	return former
}

// GetFormerAddresses returns those of the latest known validators. The caller must not modify them.
func (trust *Trust) GetFormerAddresses() []auditlog.EpochValidator {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.formerAddresses
}

// setValidators needs the mutex.
func (trust *Trust) setValidators(validators []auditlog.EpochValidator) {
	trust.formerAddresses = ListFormerAddresses(slices.Concat(trust.formerAddresses, trust.validators), validators)
	trust.validators = validators
}
