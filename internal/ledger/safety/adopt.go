package safety

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
)

// AdoptCertificates verifies and adopts those of certificates that prove something new. Of the others it checks only
// the size, because the caller may keep them.
func (rules *Rules) AdoptCertificates(certificates *Certificates) error {
	if length, limit := certificates.getMaxListLength(), len(rules.committee.Keys); length > limit {
		return fmt.Errorf("%w: %d signers, expected at most %d", identity.ErrInvalidCertificate, length, limit)
	}
	for _, certificate := range []*QuorumCertificate{&certificates.Highest, certificates.Commit} {
		if certificate != nil {
			if err := rules.AdoptQuorumCertificate(certificate); err != nil {
				return err
			}
		}
	}
	if certificates.Timeout == nil {
		return nil
	}
	return rules.AdoptTimeoutCertificate(certificates.Timeout)
}

func (certificates *Certificates) getMaxListLength() int {
	length := len(certificates.Highest.Attestations)
	if certificates.Commit != nil {
		length = max(length, len(certificates.Commit.Attestations))
	}
	if certificates.Timeout != nil {
		length = max(length, len(certificates.Timeout.Attestations), len(certificates.Timeout.LockViews))
	}
	return length
}

// AdoptQuorumCertificate verifies and adopts certificate if it raises the lock or the commit height.
func (rules *Rules) AdoptQuorumCertificate(certificate *QuorumCertificate) error {
	own, header := &rules.state.Certificates, certificate.Header
	raisesLock := header.View > own.Highest.Header.View
	raisesCommit := header.CommitsParent() && header.Height > rules.GetCommitHeight()+1 && !own.isAbandoned(header)
	if !raisesLock && !raisesCommit {
		return nil
	}
	if err := certificate.Verify(rules.committee); err != nil {
		return err
	}
	own.Commit = own.GetCommitProof()
	if raisesCommit {
		own.Commit = certificate
	}
	if raisesLock {
		own.Highest = *certificate
	}
	if own.Highest.Header.CommitsParent() || own.Commit != nil && own.isAbandoned(own.Commit.Header) {
		own.Commit = nil
	}
	if own.Timeout != nil && own.Timeout.View <= own.Highest.Header.View {
		own.Timeout = nil
	}
	rules.isChanged = true
	return nil
}

// AdoptTimeoutCertificate verifies and adopts certificate if it enters a higher view. The validator must hold a
// quorum certificate as high as each lock in it, so that it can always justify a proposal.
func (rules *Rules) AdoptTimeoutCertificate(certificate *TimeoutCertificate) error {
	own := &rules.state.Certificates
	if certificate.View < own.GetView() {
		return nil
	}
	if lockView := certificate.GetLockView(); lockView > own.Highest.Header.View {
		return fmt.Errorf("%w: the timeouts of view %d name lock view %d without its certificate",
			identity.ErrInvalidCertificate, certificate.View, lockView)
	}
	if err := certificate.Verify(rules.committee); err != nil {
		return err
	}
	own.Timeout, rules.isChanged = certificate, true
	return nil
}
