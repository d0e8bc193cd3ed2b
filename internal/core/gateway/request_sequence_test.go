package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/testing/memoryspool"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// sequenceRound is the round in which a randomClient runs. Its workstation has a receipt of the round before.
const sequenceRound = 2

// randomClient sends random well-formed requests of one workstation on several connections to one gateway.
type randomClient struct {
	t           *testing.T
	random      *rand.Rand
	cluster     *nodetest.Cluster
	workstation *nodetest.Workstation
	target      *nodetest.Validator
	// checkIns and bodies hold the workstation's check-ins and masked updates of all rounds so far.
	checkIns    []protocol.Request
	bodies      [][]byte
	connections [3]*randomConnection
	// usesUploadIDs lets uploads continue each other, also with the bytes of another update.
	usesUploadIDs bool
}

type randomConnection struct {
	session   nodetest.Session
	isPending bool
	// upload and commitment are those of the last response.
	upload     session.Upload
	commitment *protocol.BatchCommitment
}

func selectElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (client *randomClient) runSteps(stepCount int) {
	for range stepCount {
		client.runStep()
		delayMillis := selectElement(client.random, 0, 1, 2, 2, 10, 10, 30, 300)
		client.cluster.RunFor(time.Duration(delayMillis) * time.Millisecond)
	}
}

func (client *randomClient) runStep() {
	slot := &client.connections[client.random.IntN(len(client.connections))]
	if *slot != nil && client.random.IntN(20) == 0 || *slot != nil && (*slot).isPending && client.random.IntN(3) == 0 {
		(*slot).session.Close()
		*slot = nil
	}
	if *slot == nil {
		key := client.workstation.Key.GetPublicKey()
		*slot = &randomConnection{session: nodetest.OpenSession(client.target.Core, key)}
	}
	connection := *slot
	if connection.isPending {
		return
	}
	if connection.upload != nil && !client.sendBody(connection.upload) {
		connection.session.Close()
		*slot = nil
		return
	}
	request := client.makeRequest(connection)
	if client.usesUploadIDs {
		request.UploadID = selectElement[uint64](client.random, 1, 1, 2)
	}
	request.Round = selectElement[uint64](client.random, 0, sequenceRound+1, 1<<64-1)
	if client.random.IntN(10) > 0 {
		request.Round = selectElement[uint64](client.random, sequenceRound-1, sequenceRound, sequenceRound)
	}
	*connection = randomConnection{session: connection.session, isPending: true}
	replyCount := 0
	connection.session.HandleRequest(nodetest.Decode[protocol.Request](wire.Encode(request)), func(
		response *protocol.Response,
	) {
		replyCount++
		if replyCount > 1 {
			client.t.Fatalf("operation %d gets a second response", request.Operation)
		}
		connection.isPending = false
		connection.commitment = response.Commitment
		if request.Operation == protocol.BeginUpload && response.Refusal == nil {
			connection.upload = connection.session.GetUpload()
		}
	})
}

// makeRequest returns a request that package server would pass on.
func (client *randomClient) makeRequest(connection *randomConnection) protocol.Request {
	random := client.random
	if connection.upload != nil {
		return protocol.Request{Operation: protocol.FinishUpload}
	}
	if connection.commitment != nil && client.workstation.Update != nil && random.IntN(4) > 0 {
		request, err := client.workstation.Update.Countersign(connection.commitment)
		if err == nil {
			request.Evidence = selectElement(random, request.Evidence, request.Evidence, nil, &layerproof.Evidence{})
			request.Countersignature = selectElement(random, request.Countersignature, &protocol.Countersignature{},
				client.signWrongFingerprint(&request))
			return request
		}
	}
	request := selectElement(random, client.checkIns...)
	request.Operation = selectElement(random, protocol.SubmitCheckIn, protocol.BeginUpload, protocol.BeginUpload,
		protocol.BeginUpload, protocol.FinishUpload, protocol.Countersign,
		protocol.Operation(1+random.IntN(int(protocol.GetProvenEntries))))
	request.KnownEpoch = random.Uint64N(3)
	request.Digest = selectElement(random, nil, &wire.Digest{}, &client.workstation.Opening.Model)
	request.Countersignature = selectElement(random, nil, &protocol.Countersignature{})
	request.IsRoundEnded = random.IntN(2) == 0
	request.HasKeptTensors = random.IntN(2) == 0
	for _, index := range []*int64{&request.Start, &request.End, &request.KnownSize} {
		*index = selectElement[int64](random, -1<<63, -1, 0, 1, 9, 1<<63-1)
	}
	request.KnownSizes = []int64{request.KnownSize, request.Start}
	return request
}

// signWrongFingerprint returns a valid signature of a fingerprint that has a wrong value or length.
func (client *randomClient) signWrongFingerprint(request *protocol.Request) *protocol.Countersignature {
	workstation := client.workstation
	domain := workstation.Opening.Domain
	length := len(request.Countersignature.Fingerprint)
	fingerprint := make([]byte, selectElement(client.random, length, length, 0, length-1, length+field.ElementSize))
	binding := protocol.ComputeBatchBinding(domain, *request.Digest, fingerprint)
	digest := protocol.ComputeContributionDigest(domain, nodetest.SampleCount, workstation.Update.GetDigest(), binding)
	return &protocol.Countersignature{Fingerprint: fingerprint, Signature: workstation.Key.Sign(digest)}
}

// sendBody sends the update of any round, or values outside the field. The gateway runs between its two halves.
// It reports whether the connection stays open.
func (client *randomClient) sendBody(upload session.Upload) bool {
	latest := client.bodies[len(client.bodies)-1]
	invalid := bytes.Repeat([]byte{255}, len(latest))
	body := selectElement(client.random, latest, latest, latest, client.bodies[0], invalid)
	body = body[len(body)-upload.GetSizeBytes():]
	pause := readerFunc(func([]byte) (int, error) {
		client.cluster.RunFor(nodetest.Latency)
		return 0, io.EOF
	})
	half := len(body) / 2
	count, err := upload.ReadFrom(io.MultiReader(bytes.NewReader(body[:half]), pause, bytes.NewReader(body[half:])))
	if err != nil && count == 0 && client.usesUploadIDs {
		return false // Another connection has replaced this one.
	}
	if err != nil || count != int64(len(body)) {
		client.t.Fatalf("an accepted upload reads %d bytes with error %v, expected %d", count, err, len(body))
	}
	return true
}

func TestNoRequestSequenceEndsAGatewayOrChangesTheSum(t *testing.T) {
	const validatorCount, hospitalSize, seedCount, resumingSeedCount = 4, 2, 12, 6
	for name, hospitals := range map[string]struct{ client, gateway int }{
		"own validator": {0, 0}, "remote validator": {1, 0}, "light gateway": {validatorCount, validatorCount},
	} {
		for _, isSpooled := range []bool{false, true} {
			for seed := range uint64(seedCount + resumingSeedCount) {
				t.Run(fmt.Sprintf("%s/spooled=%t/seed=%d", name, isSpooled, seed), func(t *testing.T) {
					t.Parallel()
					cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, hospitalSize,
						nodetest.ParameterCount, func(settings *membership.Settings) {
							if seed == 0 {
								settings.MaskLayerCount = 2
							}
						})
					cluster.Validators[validatorCount].Start()
					target := cluster.Validators[hospitals.gateway]
					if isSpooled {
						target.Stop()
						target.Spool = &memoryspool.Spool{}
						target.Start()
					}
					for _, validator := range cluster.Validators {
						cluster.WaitUntil("readiness", validator.Core.IsReady)
					}
					runRandomRound(&randomClient{
						t: t, random: rand.New(rand.NewPCG(seed, 0)), cluster: cluster, target: target,
						workstation:   cluster.Workstations[hospitals.client*hospitalSize],
						usesUploadIDs: seed >= seedCount,
					})
				})
			}
		}
	}
}

func runRandomRound(client *randomClient) {
	cluster := client.cluster
	faulty := client.workstation
	cluster.RunRound(cluster.Workstations...)
	client.checkIns = append(client.checkIns, faulty.CheckIn)
	client.bodies = append(client.bodies, slices.Clone(field.AsBytes(faulty.Update.GetVector())))

	faulty.Prepare(faulty.Home)
	client.checkIns = append(client.checkIns, faulty.CheckIn)
	client.runSteps(30)
	faulty.StartCheckIn(faulty.Home)
	credited := slices.Delete(slices.Clone(cluster.Workstations), int(faulty.ID), int(faulty.ID)+1)
	cluster.CheckIn(credited...)
	cluster.Mask(cluster.Workstations...)
	client.bodies = append(client.bodies, field.AsBytes(faulty.Update.GetVector()))

	client.runSteps(50)
	for _, workstation := range credited {
		workstation.StartUpload(workstation.Home)
	}
	client.runSteps(200)
	cluster.RequireSuccess(credited...)
	receipt := faulty.Home.Call(faulty.Key, protocol.Request{Operation: protocol.GetReceipt, Round: sequenceRound})
	if receipt.Refusal == nil {
		credited = append(credited, faulty)
	}
	cluster.RequirePublished(credited...)
	client.runSteps(30)
}
