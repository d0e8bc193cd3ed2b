package canonical

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"
	"unicode"

	"pgregory.net/rapid"
)

// requireReferenceToolchain skips a comparison with the standard library unless that is the one of version 1.
func requireReferenceToolchain(t *testing.T) {
	if !strings.HasPrefix(runtime.Version(), "go1.26") {
		t.Skipf("the toolchain is %s, and the reference is Go 1.26", runtime.Version())
	}
}

func TestTablesAreFrozen(t *testing.T) {
	const expected = "6fcccf8fbb49378546220a1f23538b0106216a163fa1d4f8b81a8ed305c5eddc"
	actual := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, unprintable, letters, version1Printable)))
	if actual != expected {
		t.Errorf("digest=%s, expected %s", actual, expected)
	}
}

func TestTablesMatchVersion1(t *testing.T) {
	requireReferenceToolchain(t)
	for character := range rune(unicode.MaxRune + 1) {
		if IsLetter(character) != unicode.IsLetter(character) ||
			IsPrintableInVersion1(character) != unicode.IsPrint(character) {
			t.Fatalf("the tables differ from Unicode %s at %U", unicode.Version, character)
		}
	}
}

func TestNamesOfEitherToolchainStayValid(t *testing.T) {
	if unicode.Version > "17.0.0" {
		t.Skipf("Unicode %s is later than the table", unicode.Version)
	}
	for character := range rune(unicode.MaxRune + 1) {
		isAssigned := unicode.IsPrint(character) ||
			unicode.In(character, unicode.Cc, unicode.Cf, unicode.Co, unicode.Cs, unicode.Z)
		if isAssigned && IsPrintable(character) != unicode.IsPrint(character) {
			t.Fatalf("IsPrintable(%U)=%t, unlike Unicode %s", character, IsPrintable(character), unicode.Version)
		}
	}
}

var textGenerator = rapid.Map(rapid.SliceOfN(rapid.OneOf(
	rapid.StringN(0, 3, -1),
	rapid.Map(rapid.Byte(), func(value byte) string { return string([]byte{value}) }),
	rapid.SampledFrom([]string{`\`, `"`, "u00e9", "<&>", "[", "{", "\u2028", "\u2029", "\ufffd", "\U0002ebf0"}),
), 0, 6), func(parts []string) string { return strings.Join(parts, "") })

// The verb %+q escapes every non-ASCII character, like %q in a toolchain with empty tables.
func TestErrorTextDoesNotDependOnWhichCharactersWereEscaped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := textGenerator.Draw(t, "name")
		expected := FormatError(fmt.Errorf("name is %+q", name))
		if actual := FormatError(fmt.Errorf("name is %q", name)); actual != expected {
			t.Fatalf("text=%s, expected %s", actual, expected)
		}
	})
	const expected = "\"Hôpital \U0002ebf0" + `\u202e\U000e0001\\u00e9"`
	if actual := FormatError(fmt.Errorf("%q", "Hôpital \U0002ebf0\u202e\U000e0001\\u00e9")); actual != expected {
		t.Errorf("text=%s, expected %s", actual, expected)
	}
}

func TestJSONMatchesVersion1(t *testing.T) {
	requireReferenceToolchain(t)
	type Fields struct {
		Signed   int64             `json:"signed"`
		Unsigned uint64            `json:"unsigned,omitempty"`
		IsSet    bool              `json:",omitempty"`
		Ignored  int               `json:"-"`
		Array    [2]uint8          `json:"array,omitzero"`
		Pointer  *int              `json:"pointer"`
		Names    []string          `json:"names,omitzero"`
		Members  map[string][]int8 `json:"members,omitempty"`
		Bytes    []byte
	}
	type entry struct {
		Fields
		Text      string
		Missing   []string
		Time      time.Time `json:"time,omitzero"`
		Marshaler netip.Addr
		Raw       json.RawMessage
	}
	rapid.Check(t, func(t *rapid.T) {
		seconds := rapid.Int64Range(time.Time{}.Unix(), 253_402_300_799).Draw(t, "seconds")
		value := entry{
			Fields: rapid.Make[Fields]().Draw(t, "fields"), Text: textGenerator.Draw(t, "text"),
			Time:      time.Unix(seconds, rapid.Int64Range(0, 1e9-1).Draw(t, "nanoseconds")).UTC(),
			Marshaler: netip.IPv6Loopback(), Raw: json.RawMessage(`{"a":[1]}`),
		}
		expected, err := json.Marshal(value)
		if actual := EncodeJSON(value); err != nil || string(actual) != string(expected) {
			t.Fatalf("encoding=%s, expected %s (error %v)", actual, expected, err)
		}
	})
}

func TestFloatFieldPanicsEvenIfItIsZero(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("EncodeJSON returned, expected a panic")
		}
	}()
	EncodeJSON(struct {
		Norm float64 `json:"norm,omitempty"`
	}{})
}

func TestDurationsMatchVersion1(t *testing.T) {
	requireReferenceToolchain(t)
	number := `([0-9]{0,4}|922337203685477580[789]|[0-9]{5,21})`
	texts := rapid.StringMatching(`[-+]{0,2}(` + number + `(\.` + number + `)?(ns|us|µs|μs|ms|s|m|h|d|\.|)){0,3}`)
	rapid.Check(t, func(t *rapid.T) {
		duration := time.Duration(rapid.Int64Range(math.MinInt64, math.MaxInt64).Draw(t, "duration"))
		if actual := FormatDuration(duration); actual != duration.String() {
			t.Fatalf("text=%s, expected %v", actual, duration)
		}
		for _, text := range []string{duration.String(), texts.Draw(t, "text")} {
			expected, err := time.ParseDuration(text)
			if actual, isValid := ParseDuration(text); isValid != (err == nil) || isValid && actual != expected {
				t.Fatalf("ParseDuration(%q)=%v, %t, expected %v (error %v)", text, actual, isValid, expected, err)
			}
		}
	})
}
