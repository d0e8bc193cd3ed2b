package wire

import (
	"bytes"
	"testing"
)

type record struct {
	Digest Digest
	Values [][]byte
	Domain *Domain `cbor:",omitempty"`
}

func TestDecodeRefusesMalformedInput(t *testing.T) {
	valid := Encode(record{})
	if _, err := Decode[record](valid); err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{
		"trailing byte":     append(bytes.Clone(valid), 0),
		"truncated":         valid[:len(valid)-1],
		"unknown field":     Encode(map[string]int{"Other": 1}),
		"field in any case": Encode(map[string]Digest{"digest": {}}),
		"short digest":      Encode(map[string][]byte{"Digest": make([]byte, 31)}),
		"repeated key":      []byte("\xa2\x66Values\x80\x66Values\x80"),
		"indefinite length": []byte("\xa1\x66Values\x9f\xff"),
		"too many elements": Encode(record{Values: make([][]byte, maxArrayElements+1)}),
	} {
		if _, err := Decode[record](data); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestHashSeparatesPurposeDomainAndValues(t *testing.T) {
	seen := map[Digest]int{}
	for index, digest := range []Digest{
		Domain{}.Hash("a"), Domain{}.Hash("b"), Domain{Ledger: Digest{1}}.Hash("a"), Domain{Epoch: 1}.Hash("a"),
		Domain{Round: 1}.Hash("a"),
		Domain{}.Hash("a", []byte{1}, []byte{}), Domain{}.Hash("a", []byte{}, []byte{1}), Domain{}.Hash("a", []byte{1}),
		Domain{}.HashBulk("a", nil),
	} {
		if other, isSeen := seen[digest]; isSeen {
			t.Errorf("hashes %d and %d are equal", other, index)
		}
		seen[digest] = index
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(record{Values: [][]byte{{1}}, Domain: &Domain{Round: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode[record](data)
		if err != nil {
			return
		}
		if second, err := Decode[record](Encode(first)); err != nil || !bytes.Equal(Encode(first), Encode(second)) {
			t.Fatalf("%+v does not survive a round trip: %v", first, err)
		}
	})
}
