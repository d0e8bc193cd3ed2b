package byzantine_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/byzantine"
	"tavora.example/fedledger/internal/wire"
)

func TestFieldsAreListedAtEveryDepth(t *testing.T) {
	type header struct {
		_     struct{}
		Items []*struct{ Count int }
		Bytes []byte
	}
	var actual []string
	for _, field := range byzantine.ListFields(reflect.TypeFor[header]()) {
		actual = append(actual, strings.TrimPrefix(field.Name, "byzantine_test.header"))
	}
	expected := []string{"", ".Items", ".Items[]", ".Items[]*", ".Items[]*.Count", ".Bytes"}
	if !slices.Equal(actual, expected) {
		t.Errorf("fields are %q, expected %q", actual, expected)
	}
}

func countFalseValues(field byzantine.Field, newHeader func() any) int {
	var encodings [][]byte
	for seed := range uint64(32) {
		header := newHeader()
		// The first change of an empty list always adds a zero element, so a second one follows it.
		byzantine.Falsifier{}.Falsify(header, field, 0)
		byzantine.Falsifier{}.Falsify(header, field, seed)
		encodings = append(encodings, wire.Encode(header))
	}
	return len(slices.CompactFunc(encodings, bytes.Equal))
}

func TestEachFieldOfEachMessageGetsSeveralValues(t *testing.T) {
	for _, messageType := range node.MessageTypes {
		newHeader := func() any {
			header, err := messageType.Decode(wire.Encode(nil))
			if err != nil {
				t.Fatal(err)
			}
			return header
		}
		fields := byzantine.ListFields(reflect.TypeOf(newHeader()).Elem())
		for _, field := range fields {
			count := countFalseValues(field, newHeader)
			// A request encodes only the fields of its operation.
			_, isQuery := newHeader().(*protocol.Query)
			for operation := protocol.Operation(1); isQuery && count < 2 && operation < 64; operation++ {
				count = countFalseValues(field, func() any {
					return &protocol.Query{Request: protocol.Request{Operation: operation}}
				})
			}
			if count < 2 && field.IsLeaf {
				t.Errorf("%s got %d value, expected at least 2", field.Name, count)
			}
		}
	}
}
