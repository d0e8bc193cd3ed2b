package gateway

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
)

// bundle is a check-in group or a batch, from sealing until its delivery ends.
type bundle struct {
	state    bundleState
	hospital identity.HospitalIndex
	// submissions is sorted by workstation and keeps those that are dropped. It is nil from bundleFinalized on.
	submissions []*Submission
	content     content
	// parent is the batch that this one extends, or nil. A validator acknowledges a child only if it holds the parent.
	parent *bundle
	// replaced, if not nil, is a batch in transit whose submissions this one has too, until bundleDelivering.
	replaced *bundle
	// draftDisperser, if not nil, has started to send the shards before bundleDelivering.
	draftDisperser *transfer.Disperser
	// delivery is set from bundleDelivering on.
	delivery *delivery
}

// content is the behavior in which a group and a batch differ.
type content interface {
	// startPreparation begins the work that leads to deliverer.startDelivery or bundleList.endBundle.
	startPreparation()
	// updatePreparation advances that work.
	updatePreparation()
	// updateCertificate is called with a quorum of acknowledgements until it has submitted a certificate.
	updateCertificate(acknowledgements []protocol.Acknowledgement)
	// updateAccepted is called from the ledger's acceptance until it reports that no more submissions can be finalized.
	updateAccepted() (isComplete bool)
}

func (sealed *bundle) isDelivered() bool {
	return sealed.state == bundleDelivering || sealed.state == bundleBlocked || sealed.state == bundleFinalized
}

// releaseSubmissions makes the submissions of sealed that are not dropped ready again, or returns them to the
// batch that it was to replace. Those that its own replacement has taken stay there.
func (sealed *bundle) releaseSubmissions() {
	for _, submission := range sealed.submissions {
		switch {
		case submission.bundle != sealed:
		case sealed.replaced != nil && slices.Contains(sealed.replaced.submissions, submission):
			submission.bundle = sealed.replaced
		default:
			submission.setState(submissionReady)
			submission.bundle = nil
		}
	}
	sealed.submissions = nil
	sealed.replaced = nil
}
