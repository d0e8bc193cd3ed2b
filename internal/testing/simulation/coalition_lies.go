package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/safety"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/wire"
)

// messageKinds comes from the product's table, so the coalition falsifies a new kind of message with no change here.
var messageKinds = slices.Sorted(maps.Keys(node.MessageTypes))

// bodyDecoders gives the type of a payload's body. The body of any other kind is falsified only as a byte string.
var bodyDecoders = map[protocol.PayloadKind]func([]byte) (any, error){
	protocol.PayloadCheckIns:      wire.DecodeAs[protocol.CheckInCertificate],
	protocol.PayloadRosterNotice:  wire.DecodeAs[protocol.Notice],
	protocol.PayloadBatch:         wire.DecodeAs[protocol.BatchCertificate],
	protocol.PayloadDropoutNotice: wire.DecodeAs[protocol.Notice],
	protocol.PayloadRecovery:      wire.DecodeAs[protocol.Recovery],
	protocol.PayloadLayerShares:   wire.DecodeAs[protocol.Recovery],
	protocol.PayloadFindings:      wire.DecodeAs[protocol.Findings],
	protocol.PayloadResult:        wire.DecodeAs[protocol.Result],
	protocol.PayloadEquivocation:  wire.DecodeAs[protocol.Equivocation],
	protocol.PayloadGovernance:    wire.DecodeAs[governance.Submission],
	protocol.PayloadEarlyNotice:   wire.DecodeAs[protocol.Notice],
	protocol.PayloadIdleNotice:    wire.DecodeAs[protocol.Notice],
	protocol.PayloadFailureNotice: wire.DecodeAs[protocol.Notice],
}

// fieldsByType caches byzantine.ListFields.
var fieldsByType sync.Map

func listFields(pointer any) []byzantine.Field {
	root := reflect.TypeOf(pointer).Elem()
	fields, isCached := fieldsByType.Load(root)
	if !isCached {
		fields, _ = fieldsByType.LoadOrStore(root, byzantine.ListFields(root))
	}
	return fields.([]byzantine.Field)
}

// falsifyMessage changes fields or the body of message, and signs again what sender had signed.
func (coalition *coalition) falsifyMessage(sender *validator, message wire.Message, told lie) wire.Message {
	messageType := node.MessageTypes[message.Kind]
	header, err := messageType.Decode(message.Header)
	if err != nil {
		return message // An earlier lie has made the header malformed.
	}
	coalition.world.count(fmt.Sprintf("falsified messages of kind %3d", message.Kind))
	random := rand.New(rand.NewPCG(told.fieldSeed, 1))
	if messageType.Body != wire.BodyNone && random.IntN(3) == 0 {
		coalition.falsifier.Falsify(&message.Body, listFields(&message.Body)[0], told.valueSeed)
		return message
	}
	fields := []byzantine.Field{drawElement(random, listFields(header)...)}
	if told.isWide {
		fields = slices.DeleteFunc(slices.Clone(listFields(header)), func(field byzantine.Field) bool {
			return !field.IsLeaf || random.IntN(3) > 0
		})
	}
	for _, field := range fields {
		coalition.falsifier.Falsify(header, field, told.valueSeed)
		coalition.world.printTrace("validator %d falsifies %s", sender.index, field.Name)
		if !strings.HasSuffix(field.Name, "Signature") {
			visitStructs(reflect.ValueOf(header), func(pointer any) { sender.signAgain(pointer, field) })
		}
	}
	return wire.NewMessage(message.Kind, header).WithBody(message.Body)
}

// falsifyBodies changes one field in the bodies of the sender's own payloads. They stay validly signed.
func (coalition *coalition) falsifyBodies(sender, target *validator, message wire.Message) wire.Message {
	plan := coalition.plan
	if plan.bodyRate == 0 {
		return message
	}
	header, err := node.MessageTypes[message.Kind].Decode(message.Header)
	if err != nil {
		return message // Package byzantine sends malformed messages too.
	}
	visitStructs(reflect.ValueOf(header), func(pointer any) {
		payload, isPayload := pointer.(*protocol.Payload)
		if !isPayload || !sender.isAuthor(payload.Author) || bodyDecoders[payload.Kind] == nil {
			return
		}
		random := rand.New(rand.NewPCG(plan.bodySeed, uint64(payload.Kind)))
		body, err := bodyDecoders[payload.Kind](payload.Body)
		if err != nil || random.Float64() >= plan.bodyRate {
			return
		}
		valueSeed := random.Uint64() + uint64(drawElement(random, 0, target.index))
		coalition.falsifier.Falsify(body, drawElement(random, listFields(body)...), valueSeed)
		coalition.world.count("falsified payloads")
		payload.Body = wire.Encode(body)
		coalition.signPayload(sender, payload)
	})
	return wire.NewMessage(message.Kind, header)
}

// visitStructs passes visit a pointer to each struct in value.
func visitStructs(value reflect.Value, visit func(pointer any)) {
	switch value.Kind() {
	case reflect.Pointer:
		visitStructs(value.Elem(), visit)
	case reflect.Slice:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			visitStructs(value.Index(index), visit)
		}
	case reflect.Struct:
		if value.CanInterface() {
			for index := range value.NumField() {
				visitStructs(value.Field(index), visit)
			}
			visit(value.Addr().Interface())
		}
	}
}

// signAgain renews the validator's own signature in the target of pointer, so that a lie gets past its verification.
func (validator *validator) signAgain(pointer any, falsified byzantine.Field) {
	history := &validator.world.history
	committee := history.getCurrentCommittee()
	key := validator.key
	switch signed := pointer.(type) {
	case *protocol.Payload:
		if validator.isAuthor(signed.Author) {
			validator.world.coalition.signPayload(validator, signed)
		}
	case *safety.Vote:
		if validator.isAuthor(signed.Signer) {
			signed.Signature = key.Sign(safety.ComputeVoteDigest(committee, signed.Header))
		}
	case *consensus.Proposal:
		block := &signed.Block
		if strings.Contains(falsified.Name, "References") {
			parent := signed.Justification.Highest.Header
			*block = *safety.NewBlock(committee, parent, block.Header.View, block.References)
		}
		signed.Signature = key.Sign(safety.ComputeVoteDigest(committee, block.Header))
	case *consensus.Timeout:
		lockView := signed.Certificates.Highest.Header.View
		signed.Signature = key.Sign(safety.ComputeTimeoutDigest(committee, signed.Certificates.GetView(), lockView))
	case *protocol.DeliveryReply:
		if acknowledgement := signed.Acknowledgement; acknowledgement != nil {
			domain := committee.GetDomain(uint64(len(history.rounds)))
			digest := protocol.ComputeAcknowledgementDigest(domain, signed.Subject, acknowledgement.Accepted)
			acknowledgement.Attestation.Signature = key.Sign(digest)
		}
	}
}

// isAuthor reports whether index is that of the validator in the current committee.
func (validator *validator) isAuthor(index identity.ValidatorIndex) bool {
	return int(index) == validator.world.history.getCurrentCommittee().FindIndex(validator.key.GetPublicKey())
}

func (coalition *coalition) signPayload(author *validator, payload *protocol.Payload) {
	coalition.payloadCount++
	coalition.payloadBytes += len(payload.Body)
	payload.Signature = author.key.Sign(payload.ComputeDigest(coalition.world.history.committees[0].Ledger))
}
