package submission

// CertifiedName is the name under which the ledger has enrolled a client's key. Only a receipt or the genesis file
// certifies it, and it is known to hold while the openings state the same digest of the hospital's enrollments.
type CertifiedName struct {
	Name             string `json:"name"`
	EnrollmentDigest uint64 `json:"enrollment_digest"`
}

// GetCertifiedName returns the last argument of SetCertifiedName, also that of an earlier process, or the zero value.
func (trust *Trust) GetCertifiedName() CertifiedName {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.certifiedName
}

// SetCertifiedName takes the name in a verified receipt, with the digest in the opening of its round.
func (trust *Trust) SetCertifiedName(name CertifiedName) {
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if name != trust.certifiedName {
		trust.certifiedName = name
		trust.revision++
	}
}
