package nodetest

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// Workstation is a client that takes one step of a round at a time. The fields from Trust on describe its last round.
type Workstation struct {
	ID   uint32
	Key  *identity.PrivateKey
	Home *Validator
	// Study is the one whose round Prepare waits for.
	Study membership.StudyID
	// SampleCount, if not 0, replaces the constant of that name in each check-in.
	SampleCount uint32
	// NormLevels and TensorFormats are sent with each upload, to any gateway.
	NormLevels    model.NormLevels
	TensorFormats model.TensorFormats
	// IsRepeated and IsClipped are those of protocol.Request.
	IsRepeated, IsClipped bool
	// UploadID is that of protocol.Request, and ReceivedBytes that of the last accepted upload.
	UploadID      uint64
	ReceivedBytes int

	Trust         *submission.Trust
	Opening       *submission.Opening
	Enrollment    protocol.Enrollment
	Participation *submission.Participation
	CheckIn       protocol.Request
	// Plaintext is the update before masking.
	Plaintext []int32
	Update    *submission.Update
	// Response is the final answer to the last StartCheckIn or StartUpload, or nil while there is none.
	Response *protocol.Response

	cluster *Cluster
}

// GetRound returns the round of Opening.
func (workstation *Workstation) GetRound() uint64 { return workstation.Opening.Domain.Round }

// NewSecretSource returns the randomness from which Prepare draws the secrets of the round.
func (workstation *Workstation) NewSecretSource() io.Reader {
	return rand.NewChaCha8(deriveSeed("secrets", workstation.ID, workstation.GetRound()))
}

// Prepare verifies the opening of the current or next round of Study at validator and makes the check-in.
func (workstation *Workstation) Prepare(validator *Validator) {
	cluster := workstation.cluster
	workstation.Trust = submission.NewTrust(cluster.Committee, cluster.Genesis.Membership.Hospitals)
	request := protocol.Request{Operation: protocol.GetOpening, Study: workstation.Study}
	var response *protocol.Response
	var err error
	for isOpen := false; !isOpen; request.Round = workstation.GetRound() + 1 {
		response = validator.Call(workstation.Key, request)
		workstation.Opening, err = workstation.Trust.VerifyOpening(response, 1)
		cluster.RequireNoError(err)
		isOpen = !workstation.Opening.IsPublic && workstation.Opening.GetStudyID() == workstation.Study
	}
	workstation.Enrollment, workstation.Update = *response.Enrollment, nil
	workstation.Participation, err = submission.NewParticipation(workstation.Trust, workstation.Key,
		workstation.Opening,
		workstation.Enrollment)
	cluster.RequireNoError(err)
	workstation.CheckIn, err = workstation.Participation.MakeCheckIn(workstation.NewSecretSource(),
		cmp.Or(workstation.SampleCount, SampleCount))
	cluster.RequireNoError(err)
}

// SetDeal replaces the commitments and ciphertexts of CheckIn, and signs it again.
func (workstation *Workstation) SetDeal(commitments []byte, ciphertexts [][]byte) {
	checkIn := *workstation.CheckIn.CheckIn
	checkIn.Commitments, checkIn.CiphertextRoot = commitments, protocol.BuildCiphertextTree(ciphertexts).GetRoot()
	checkIn.Signature = workstation.Key.Sign(checkIn.ComputeDigest(workstation.Opening.Domain))
	workstation.CheckIn.CheckIn, workstation.CheckIn.Ciphertexts = &checkIn, ciphertexts
}

// StartCheckIn sends CheckIn to gateway, once.
func (workstation *Workstation) StartCheckIn(gateway *Validator) {
	request := workstation.CheckIn
	workstation.Response = nil
	session := OpenSession(gateway.Core, workstation.Key.GetPublicKey())
	session.HandleRequest(&request, func(response *protocol.Response) {
		workstation.Response = response
	})
}

// FetchRoster waits for the roster at validator.
func (workstation *Workstation) FetchRoster(validator *Validator) *protocol.Response {
	return validator.Call(workstation.Key, protocol.Request{
		Operation: protocol.GetRoster, Round: workstation.GetRound(),
	})
}

// Mask verifies the roster in response and masks a random update.
func (workstation *Workstation) Mask(response *protocol.Response) error {
	_, _, err := workstation.Participation.VerifyRoster(response)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewChaCha8(deriveSeed("update", workstation.ID, workstation.cluster.GetTime())))
	plaintext := make([]int32, workstation.Opening.GetUpdateLength())
	limit := workstation.Participation.GetCoordinateLimit()
	for index := range plaintext {
		plaintext[index] = random.Int32N(2*limit+1) - limit
	}
	update, err := workstation.Participation.Mask(slices.Clone(plaintext))
	if err == nil {
		update.IsClipped = workstation.IsClipped
		workstation.Plaintext, workstation.Update = plaintext, update
	}
	return err
}

// SendUpdate uploads Update to gateway on a new session. reply gets the first commitment or the final answer.
func (workstation *Workstation) SendUpdate(gateway *Validator, reply func(Session, *protocol.Response)) {
	session, cluster := OpenSession(gateway.Core, workstation.Key.GetPublicKey()), workstation.cluster
	workstation.send(session, protocol.Request{Operation: protocol.BeginUpload}, func(
		_ Session, response *protocol.Response,
	) {
		if session.GetUpload() == nil {
			reply(session, response)
			return
		}
		workstation.ReceivedBytes = response.ReceivedBytes
		body := field.AsBytes(workstation.Update.GetVector())[response.ReceivedBytes:]
		_, err := session.GetUpload().ReadFrom(bytes.NewReader(body))
		cluster.RequireNoError(err)
		workstation.send(session, protocol.Request{Operation: protocol.FinishUpload}, reply)
	})
}

func (workstation *Workstation) send(
	session Session, request protocol.Request, reply func(Session, *protocol.Response),
) {
	request.Round = workstation.GetRound()
	request.NormLevels = workstation.NormLevels
	request.TensorFormats = workstation.TensorFormats
	request.IsRepeated = workstation.IsRepeated
	request.UploadID = workstation.UploadID
	session.HandleRequest(&request, func(response *protocol.Response) {
		workstation.cluster.RunAfter(jobDuration, func() { reply(session, response) })
	})
}

// StartUpload uploads Update to gateway, once, and countersigns each commitment.
func (workstation *Workstation) StartUpload(gateway *Validator) {
	workstation.Response = nil
	workstation.SendUpdate(gateway, workstation.countersign)
}

// FinishUpload is the end of StartUpload, for a session whose upload the test has read.
func (workstation *Workstation) FinishUpload(session Session) {
	workstation.send(session, protocol.Request{Operation: protocol.FinishUpload}, workstation.countersign)
}

func (workstation *Workstation) countersign(session Session, response *protocol.Response) {
	if response.Commitment == nil {
		workstation.Response = response
		return
	}
	request, err := workstation.Update.Countersign(response.Commitment)
	workstation.cluster.RequireNoError(err)
	workstation.send(session, request, workstation.countersign)
}
