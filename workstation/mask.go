package workstation

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// ErrAlreadyMasked reports a second update in one round. Two updates under one mask reveal their difference.
var ErrAlreadyMasked = submission.ErrAlreadyMasked

// bufferPool holds the *[]int32 of released updates.
var bufferPool sync.Pool

func takeBuffer(length int) *[]int32 {
	if buffer, isFound := bufferPool.Get().(*[]int32); isFound && len(*buffer) == length {
		return buffer
	}
	return new(make([]int32, length))
}

// Mask encodes the difference between trained, a safetensors file, and the global model, and masks it. GetModel and
// WaitForRoster must have succeeded. A round masks one update at most. A file that does not match the model, has a
// value that is not finite or is out of bound, or repeats a summed update gives OutcomeRefused and uses no secret,
// so a corrected file may follow.
func (round *Round) Mask(trained []byte) (*Update, error) {
	global := round.getCachedModel()
	if global == nil {
		return nil, fmt.Errorf("the client does not hold the model of round %d: call GetModel before Mask",
			round.GetNumber())
	}
	return round.maskBuffer(func(encoded []int32, weight model.Weight, content io.Writer) error {
		if err := round.opening.Manifest.EncodeUpdate(encoded, global, trained, weight); err != nil {
			return err
		}
		return hashAveragedTensors(content, &round.opening.Manifest, trained)
	})
}

// MaskEncoded is Mask for an update that is already encoded, and needs no model. fill receives GetParameterCount
// zeros, writes values within ±Roster.EncodedLimit, and must not keep the slice.
func (round *Round) MaskEncoded(fill func(encoded []int32)) (*Update, error) {
	return round.maskBuffer(func(encoded []int32, _ model.Weight, content io.Writer) error {
		clear(encoded)
		fill(encoded)
		_, err := content.Write(field.AsBytes(encoded))
		return err
	})
}

// maskBuffer masks what encode writes to encoded. encode also writes the bytes that identify a repeat to content.
func (round *Round) maskBuffer(
	encode func(encoded []int32, weight model.Weight, content io.Writer) error,
) (*Update, error) {
	weight, err := round.session.GetWeight()
	if err != nil {
		return nil, err
	}
	buffer := takeBuffer(round.GetParameterCount())
	// A checksum suffices: it never misses a repeat, and a collision only refuses the trainer's own update.
	content := xxhash.New()
	var masked *submission.Update
	if err = encode(*buffer, weight, content); err == nil {
		masked, err = round.session.Mask(*buffer, func() error {
			// The domain has no round, because a repeat is by definition in another one.
			digest := wire.Domain{Ledger: round.opening.Domain.Ledger}.Hash("update-content", content.Sum64())
			return round.client.history.addRecord(historyRecord{
				Round: round.GetNumber(), Model: round.opening.Model, Content: digest,
			})
		})
	}
	if err != nil {
		bufferPool.Put(buffer)
		if errors.Is(err, ErrAlreadyMasked) {
			return nil, err
		}
		return nil, newOutcomeError(OutcomeRefused, round.GetNumber(), err)
	}
	return &Update{round: round, masked: masked, buffer: buffer}, nil
}

// hashAveragedTensors hashes the values that an update depends on. The encoded integers would not do, since their
// scale changes with the roster; nor would the file, since its metadata and tensor order are arbitrary.
func hashAveragedTensors(content io.Writer, manifest *model.Manifest, trained []byte) error {
	file, err := safetensors.Parse(trained)
	if err != nil {
		return err
	}
	tensors := file.IndexByName()
	for _, spec := range manifest.Tensors {
		if tensor := tensors[spec.Name]; tensor != nil && spec.Rule == model.Averaged {
			_, _ = content.Write(tensor.Data)
		}
	}
	return nil
}
