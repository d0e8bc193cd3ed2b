package protocol

import (
	"fmt"
	"strings"
)

// RefusalCode tells a client what it can do about a refusal.
type RefusalCode string

// Refusal codes.
const (
	// RefusalLate means that the phase's deadline has passed.
	RefusalLate RefusalCode = "late"
	// RefusalAborted means that the round ended without an aggregate.
	RefusalAborted RefusalCode = "round_aborted"
	// RefusalInvalid means that no honest validator will accept the request.
	RefusalInvalid RefusalCode = "refused"
	// RefusalUnavailable means that another validator, or this one later, may accept the request.
	RefusalUnavailable RefusalCode = "unavailable"
	// RefusalNotJoined means that the study does not exist, or that the client has not joined it or has left.
	RefusalNotJoined RefusalCode = "not_joined"
)

// Refusal is a validator's reason for not serving a request.
type Refusal struct {
	Code   RefusalCode
	Reason string
}

func (refusal *Refusal) Error() string { return string(refusal.Code) + ": " + refusal.Reason }

// Refuse returns a response that refuses a request.
func Refuse(code RefusalCode, format string, arguments ...any) *Response {
	// An argument may quote raw input, and wire.Decode would reject the whole response for invalid UTF-8.
	return &Response{
		Refusal: &Refusal{Code: code, Reason: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")},
	}
}
