package protocol

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// visitNumbers calls visit for each number and byte under value. It gives each empty slice two elements.
func visitNumbers(value reflect.Value, path string, visit func(path string, number reflect.Value)) {
	switch value.Kind() {
	case reflect.Struct:
		for field, content := range value.Fields() {
			if field.IsExported() {
				visitNumbers(content, path+"."+field.Name, visit)
			}
		}
	case reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		visitNumbers(value.Elem(), path, visit)
	case reflect.Slice, reflect.Array:
		if value.Len() == 0 {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for _, element := range value.Seq2() {
			visitNumbers(element, path, visit)
		}
	default:
		visit(path, value)
	}
}

// requireEachFieldSigned requires that computeDigest depends on the domain and on all of a T but the excluded paths.
// It finds the fields by reflection, so a field that is added and not signed fails the test.
func requireEachFieldSigned[T any](t *testing.T, computeDigest func(*T, wire.Domain) wire.Digest, excluded ...string) {
	t.Helper()
	var signed struct {
		Domain wire.Domain
		Value  T
	}
	root := reflect.ValueOf(&signed).Elem()
	visitNumbers(root, "", func(string, reflect.Value) {})
	original := computeDigest(&signed.Value, signed.Domain)
	visitNumbers(root, "", func(path string, number reflect.Value) {
		if number.Kind() == reflect.String {
			number.SetString("1")
		} else {
			number.SetUint(1)
		}
		if isSigned := computeDigest(&signed.Value,
			signed.Domain) != original; isSigned == slices.Contains(excluded, path) {
			t.Fatalf("%T: %s is signed: %t, expected the opposite", signed.Value, path, isSigned)
		}
		number.SetZero()
	})
}

func TestEachFieldIsSigned(t *testing.T) {
	requireEachFieldSigned(t, (*CheckIn).ComputeDigest, ".Value.Signature")
	requireEachFieldSigned(t, (*BatchCommitment).ComputeChallenge)
	requireEachFieldSigned(t, func(payload *Payload, domain wire.Domain) wire.Digest {
		return payload.ComputeDigest(domain.Ledger)
	}, ".Value.Signature", ".Domain.Epoch", ".Domain.Round")
	type acknowledged[T any] struct {
		Subject  T
		Accepted Bitmap
	}
	requireEachFieldSigned(t, func(value *acknowledged[CheckInGroup], domain wire.Domain) wire.Digest {
		return ComputeAcknowledgementDigest(domain, value.Subject.ComputeDigest(domain), value.Accepted)
	})
	requireEachFieldSigned(t, func(value *acknowledged[BatchManifest], domain wire.Domain) wire.Digest {
		return ComputeAcknowledgementDigest(domain, value.Subject.ComputeDigest(domain), value.Accepted)
	})
	type origin struct {
		Contribution wire.Digest
		Study        membership.StudyID
		Provenance   Provenance
	}
	requireEachFieldSigned(t, func(value *origin, domain wire.Domain) wire.Digest {
		return AddProvenance(domain, value.Contribution, value.Study+1, value.Provenance)
	})
	type contribution struct {
		SampleCount             uint32
		UpdateDigest, Challenge wire.Digest
		Fingerprint             []byte
	}
	requireEachFieldSigned(t, func(value *contribution, domain wire.Domain) wire.Digest {
		return ComputeContributionDigest(domain, value.SampleCount, value.UpdateDigest,
			ComputeBatchBinding(domain, value.Challenge, value.Fingerprint))
	})
}

func TestBitmapsOfAnyLengthAreCounted(t *testing.T) {
	acknowledgements := []Acknowledgement{{}, {Accepted: Bitmap{0xff}}, {Accepted: bytes.Repeat([]byte{0x01}, 200)}}
	for position, expected := range map[int]int{0: 2, 7: 1, 8: 1, 9: 0, 1592: 1, 1600: 0} {
		if actual := CountAcceptances(acknowledgements, position); actual != expected {
			t.Errorf("position %d has %d acceptances, expected %d", position, actual, expected)
		}
	}
}

func FuzzMemberList(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3, 4}, memberSizeBytes))
	f.Add(make([]byte, memberSizeBytes-1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var members MemberList
		if members.UnmarshalBinary(data) != nil {
			return
		}
		if encoded, err := members.MarshalBinary(); err != nil || !bytes.Equal(encoded, data) {
			t.Fatalf("%x is encoded again as %x with error %v", data, encoded, err)
		}
	})
}

func TestRefusalThatQuotesInvalidTextIsDecodable(t *testing.T) {
	response, err := wire.Decode[Response](wire.Encode(Refuse(RefusalInvalid, "value is %s", "\xff")))
	if err != nil || response.Refusal.Code != RefusalInvalid {
		t.Fatalf("Decode returns %+v and %v, expected a refusal with code %q", response, err, RefusalInvalid)
	}
}
