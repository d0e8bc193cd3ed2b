package gateway_test

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

func startSubmitPhase(t *testing.T, workstationCount int, adjustments ...func(*membership.Settings)) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, workstationCount, adjustments...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster
}

func TestStragglersUpToTheDeadlineAreCredited(t *testing.T) {
	const workstationCount = 12
	cluster := startSubmitPhase(t, workstationCount)
	deadline := cluster.GetTime().Add(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining)
	// Workstation 0 never uploads, so the gateway cannot know which straggler is the last.
	stragglers := cluster.Workstations[1:workstationCount]
	cluster.Upload(cluster.Workstations[workstationCount:]...)
	interval := (deadline.Sub(cluster.GetTime()) - 4*nodetest.Latency) / time.Duration(len(stragglers))
	for _, straggler := range stragglers {
		cluster.RunFor(interval)
		straggler.StartUpload(straggler.Home)
	}
	cluster.RequireSuccess(stragglers...)
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

func TestFaultyValidatorThatAcceptsPartOfAGroupCostsNoCheckIn(t *testing.T) {
	const faultyIndex, slow = 3, 2
	cluster := nodetest.NewCluster(t, 4, 3)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindAcknowledgement || envelope.To != 0 {
			return
		}
		switch reply := nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header); envelope.From {
		case faultyIndex:
			reply.Acknowledgement = new(cluster.Validators[faultyIndex].Acknowledge(1, reply.Subject,
				protocol.Bitmap{1}))
			envelope.Message = wire.NewMessage(wire.KindAcknowledgement, reply)
		case slow:
			envelope.Delay = 2 * time.Second
		}
	}
	cluster.CheckIn(cluster.Workstations[:3]...)
}

func TestWeakenedCopyOfACertificateCostsNoCheckIn(t *testing.T) {
	const faultyIndex = 3
	cluster := nodetest.NewCluster(t, 4, 2)
	isCopied := false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
			if payload.Author != 1 {
				continue
			}
			if envelope.Delay = 300 * time.Millisecond; !isCopied {
				certificate := nodetest.Decode[protocol.CheckInCertificate](payload.Body)
				rejection := cluster.Validators[faultyIndex].Acknowledge(1,
					certificate.Group.ComputeDigest(cluster.Committee.GetDomain(1)), nil)
				certificate.Acknowledgements, isCopied = append(certificate.Acknowledgements[:2], rejection), true
				cluster.Validators[faultyIndex].BroadcastPayload(1, protocol.PayloadCheckIns, certificate)
			}
		}
	}
	cluster.CheckIn(cluster.Workstations[2:4]...)
	if !isCopied {
		t.Fatal("no certificate was copied")
	}
}

func TestRefusalsThatLeaveAQuorumDoNotEndADelivery(t *testing.T) {
	// With n = 6, f is 1 and q is 4. Validator 5 is Byzantine, and validator 4 has lost its share key.
	cluster := nodetest.NewCluster(t, 6, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindAcknowledgement {
			return
		}
		if subject := nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header).Subject; envelope.From >= 4 {
			envelope.Message = wire.NewMessage(wire.KindAcknowledgement,
				protocol.DeliveryReply{Subject: subject, Refusal: "refused"})
		} else {
			envelope.Delay = 4 * time.Second
		}
	}
	cluster.CheckIn(cluster.Workstations[0])
}

func TestWorkstationWithInvalidSharesDoesNotBlockItsGroup(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 3)
	group := cluster.Workstations[:3]
	for _, workstation := range group {
		workstation.Prepare(workstation.Home)
	}
	group[0].SetDeal(group[0].CheckIn.CheckIn.Commitments,
		slices.Repeat([][]byte{make([]byte, escrow.CiphertextLength)}, 4))
	for _, workstation := range group {
		workstation.StartCheckIn(workstation.Home)
	}
	cluster.RequireSuccess(group[1:]...)
	if cluster.WaitForResponses(group[0]); group[0].Response.Refusal == nil {
		t.Fatal("the check-in with invalid shares is admitted")
	}
}

func TestRemoteClientsCannotSpendTheLedgerQuotaOfAGateway(t *testing.T) {
	const validatorCount, groupSize, groupCount = 16, 512, 16
	cluster := nodetest.NewCluster(t, validatorCount, groupSize)
	target, remotes := cluster.Validators[0], cluster.Workstations[groupSize:2*groupSize]
	remotes[0].Prepare(target)
	// The gateway cannot check the shares, so it certifies each group. The other validators' answers are scripted.
	sizesByDigest := map[wire.Digest]int{}
	groups := map[wire.Digest]protocol.CheckInGroup{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindCheckInDelivery {
			group := nodetest.Decode[protocol.CheckInDelivery](envelope.Message.Header).Group
			subject := group.ComputeDigest(cluster.Committee.GetDomain(1))
			groups[subject] = group
			reply := protocol.DeliveryReply{
				Subject: subject, Acknowledgement: new(cluster.Validators[envelope.To].Acknowledge(1, subject, nil)),
			}
			cluster.Inject(envelope.To, 0, wire.NewMessage(wire.KindAcknowledgement, reply))
		} else if envelope.To == 1 {
			for _, payload := range envelope.ListPayloads(protocol.PayloadCheckIns) {
				sizesByDigest[wire.HashBytes(payload.Body)] = len(payload.Body)
			}
			for _, payload := range envelope.ListPayloads(protocol.PayloadCheckInReference) {
				reference := nodetest.Decode[protocol.CheckInReference](payload.Body)
				body := wire.Encode(protocol.CheckInCertificate{
					Group: groups[reference.Subject], Acknowledgements: reference.Acknowledgements,
				})
				sizesByDigest[wire.HashBytes(body)] = len(body)
			}
		}
		envelope.IsDropped = envelope.Message.Kind != wire.KindPeerStatus
	}
	for index := range groupCount {
		scheme := escrow.Scheme{Threshold: cluster.Committee.GetThreshold(), MaskLayerCount: 1}
		commitments := bytes.Repeat([]byte{byte(index)}, scheme.GetCommitmentsLength())
		for _, remote := range remotes {
			remote.Opening, remote.CheckIn = remotes[0].Opening, protocol.Request{
				Operation: protocol.SubmitCheckIn,
				Round:     1,
				CheckIn:   &protocol.CheckIn{Workstation: remote.ID, SampleCount: 1},
			}
			remote.SetDeal(commitments, make([][]byte, validatorCount))
			remote.StartCheckIn(target)
		}
		cluster.RunFor(10 * nodetest.Latency)
	}
	totalBytes, maxBytes := 0, 0
	for _, sizeBytes := range sizesByDigest {
		totalBytes, maxBytes = totalBytes+sizeBytes, max(maxBytes, sizeBytes)
	}
	if limit := mempool.QuotaBodyBytes/6 + maxBytes; totalBytes == 0 || totalBytes > limit ||
		groupCount*maxBytes <= limit {
		t.Fatalf("%d groups of %d bytes cost the gateway %d bytes of its quota, expected 1 to %d",
			groupCount, maxBytes, totalBytes, limit)
	}
}

func TestLargeBatchLimitCannotSpendTheLedgerQuota(t *testing.T) {
	const workstationCount = mempool.QuotaPayloadCount + 4
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MaxBatchSize, settings.OwnBatchLimit, settings.MinSurvivorFraction = 1, 1024, 0.01
	})
	// With validator 3 stopped, the round needs the notice and the vote of gateway 0.
	cluster.Validators[3].Stop()
	// The abort rule needs 12 survivors outside hospital 0.
	workstations := slices.Concat(cluster.Workstations[:workstationCount+6],
		cluster.Workstations[2*workstationCount:][:6])
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	for _, workstation := range workstations {
		workstation.StartUpload(workstation.Home)
	}
	cluster.WaitForResponses(workstations...)
	cluster.RequirePublished(slices.DeleteFunc(workstations, func(workstation *nodetest.Workstation) bool {
		return workstation.Response.Proof == nil
	})...)
}

func TestMemberThatLeavesEachDraftIsRefused(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	faulty, honest, draftCount := cluster.Workstations[0], cluster.Workstations[1], 0
	var leaveDraft func(nodetest.Session, *protocol.Response)
	leaveDraft = func(session nodetest.Session, response *protocol.Response) {
		if session.Close(); response.Commitment != nil {
			draftCount++
			faulty.SendUpdate(faulty.Home, leaveDraft)
		}
	}
	faulty.SendUpdate(faulty.Home, leaveDraft)
	cluster.Upload(honest)
	if draftCount != 3 {
		t.Fatalf("one workstation invalidated %d drafts, expected 3", draftCount)
	}
}

func TestSilentMemberAndWrongFingerprintAreRemoved(t *testing.T) {
	cluster := startSubmitPhase(t, 3)
	silent, forger, credited := cluster.Workstations[0], cluster.Workstations[1], cluster.Workstations[2:]
	silent.SendUpdate(silent.Home, func(nodetest.Session, *protocol.Response) {})
	var refusal *protocol.Refusal
	var forge func(nodetest.Session, *protocol.Response)
	forge = func(session nodetest.Session, response *protocol.Response) {
		if refusal = response.Refusal; response.Commitment == nil {
			return
		}
		request, err := forger.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		answer, domain := request.Countersignature, forger.Opening.Domain
		answer.Fingerprint[0] ^= 1
		binding := protocol.ComputeBatchBinding(domain, *request.Digest, answer.Fingerprint)
		answer.Signature = forger.Key.Sign(protocol.ComputeContributionDigest(domain, nodetest.SampleCount,
			forger.Update.GetDigest(), binding))
		session.HandleRequest(&request, func(next *protocol.Response) {
			cluster.RunAfter(0, func() { forge(session, next) })
		})
	}
	forger.SendUpdate(forger.Home, forge)
	cluster.Upload(credited...)
	cluster.RequirePublished(credited...)
	if refusal == nil || !strings.Contains(refusal.Reason, "fingerprint") {
		t.Fatalf("the refusal of the wrong fingerprint is %v, expected one that names it", refusal)
	}
}

func TestReplacedUploadFreesItsBufferWhileItIsRead(t *testing.T) {
	var cluster *nodetest.Cluster
	beginUpload := func() session.Upload {
		session := cluster.Validators[0].Node.OpenSession(cluster.Workstations[0].Key.GetPublicKey())
		session.HandleRequest(&protocol.Request{Operation: protocol.BeginUpload, Round: 1}, func(*protocol.Response) {})
		cluster.RunFor(nodetest.Latency)
		return session.GetUpload()
	}
	for _, isReplaced := range []bool{false, true} {
		cluster = startSubmitPhase(t, 1)
		upload := beginUpload()
		var buffer weak.Pointer[byte]
		// The first read gives one byte, and the second the rest.
		count, err := upload.ReadFrom(readerFunc(func(destination []byte) (int, error) {
			if buffer == (weak.Pointer[byte]{}) {
				if buffer = weak.Make(&destination[0]); isReplaced {
					// Only a stalled upload is replaced, and only by the workstation's third one.
					beginUpload()
					beginUpload()
					cluster.RunFor(2 * transfer.StallTimeout)
				}
				return 1, nil
			}
			if runtime.GC(); (buffer.Value() == nil) != isReplaced {
				t.Errorf("isReplaced is %t, but the buffer is freed: %t", isReplaced, !isReplaced)
			}
			return len(destination), nil
		}))
		if err != nil || int(count) != upload.GetSizeBytes() {
			t.Fatalf("read %d bytes with error %v, expected %d", count, err, upload.GetSizeBytes())
		}
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
