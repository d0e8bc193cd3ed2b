package operator

import (
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

var (
	firstKey  = identity.NewKeyFromSeed([32]byte{1}).GetPublicKey()
	secondKey = identity.NewKeyFromSeed([32]byte{2}).GetPublicKey()
)

// expandKeys replaces KEY1 and KEY2 with their hexadecimal form.
func expandKeys(content string) []byte {
	return []byte(strings.NewReplacer("KEY1", firstKey.String(), "KEY2", secondKey.String()).Replace(content))
}

func TestWorkstationListAcceptsTypedAndExportedFiles(t *testing.T) {
	expected := []governance.Enrollment{
		{Name: "CT, room 1", Key: firstKey, MaxSampleCount: 5000}, {Name: "Röntgen", Key: secondKey, MaxSampleCount: 7},
	}
	for _, content := range []string{
		"\"CT, room 1\",KEY1,5000\nRöntgen,KEY2,7",
		"\ufeff\"Name\",Public_Key,max_sample_count\r\n\r\n\"CT, room 1\",KEY1,5000\r\n,,\r\n  " +
			"\r\nRöntgen,KEY2,7\r\n\r\n",
		" \"CT, room 1\", KEY1 , 5000,\n\nRo\u0308ntgen ,KEY2,\t7,,\n",
		"sep=;\rCT, room 1;KEY1;5 000\rRöntgen;KEY2;7,00\r",
		"CT, room 1\tKEY1\t5000.0\nRöntgen\t" + secondKey.FormatWithChecksum() + "\t7",
		"Scanners, by room;;\n\nMax Sample Count;Room;Name;Public Key\n5000;1,2;CT, room 1;KEY1\n7;;Röntgen;KEY2",
		"\tpublic_key\tnote\tname\tmax_sample_count\n0\tKEY1\t\tCT, room 1\t5000\n1\tKEY2\ta;b\tRöntgen\t7",
	} {
		if actual, err := parseWorkstationList("list.csv", expandKeys(content)); err != nil ||
			!slices.Equal(actual, expected) {
			t.Errorf("%q gives %v and error %v, expected %v", content, actual, err, expected)
		}
	}
}

func TestWorkstationListMixesLinesWithAndWithoutAProof(t *testing.T) {
	content := "name,public_key,max_sample_count,possession_proof\na,KEY1,5\nb,KEY2,7,ef" + strings.Repeat("00", 63)
	expected := []governance.Enrollment{
		{Name: "a", Key: firstKey, MaxSampleCount: 5},
		{Name: "b", Key: secondKey, MaxSampleCount: 7, PossessionProof: identity.Signature{0xef}},
	}
	actual, err := parseWorkstationList("list.csv", expandKeys(content))
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("enrollments are %v with error %v, expected %v", actual, err, expected)
	}
}

func TestWorkstationListNamesFileAndLine(t *testing.T) {
	for content, expected := range map[string]string{
		"\r\na,KEY1,5\r\n\r\nb,KEY2":           "list.csv:4: the line has 2",
		"a KEY1 5":                             "list.csv:1: the line has 1",
		"a,KEY1-00000000,5":                    "list.csv:1: public_key is invalid",
		"a,KEY1\nname,public_key":              "list.csv:1: the line has 2",
		"name,public_key,name":                 "list.csv:1: the header repeats the column name",
		"PK\x03\x04\x00":                       "list.csv:1: the file is binary",
		"a,KEY1,1,00":                          "list.csv:1: the line has 4",
		"a,KEY1,1,000":                         "list.csv:1: max_sample_count may be 1,000",
		"a,KEY1,1.000":                         `list.csv:1: max_sample_count is "1.000"`,
		"a,KEY1,0":                             `list.csv:1: max_sample_count is "0"`,
		"\na,KEY1ff,5":                         "list.csv:2: public_key is",
		"name,public_key":                      "list.csv:1: the header lacks the column max_sample_count",
		"R\xf6ntgen,KEY1,5":                    "list.csv:1: name is",
		"a,KEY1,5\nb,KEY1,5":                   `list.csv:2: workstation "b" repeats the name or the key of line 1`,
		"a,KEY1,5\n\na,KEY2,5":                 `list.csv:3: workstation "a" repeats`,
		"a,KEY1,5\n17\" screen,KEY2,5":         `list.csv:2: bare "`,
		"name,public_key,max_sample_count\r\n": "list.csv:1: the file lists no workstation",
	} {
		if _, err := parseWorkstationList("list.csv", expandKeys(content)); err == nil ||
			!strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q gives error %v, expected %q", content, err, expected)
		}
	}
}

func FuzzWorkstationList(f *testing.F) {
	f.Add(expandKeys("name,public_key,max_sample_count\r\n\"a\",KEY1,5\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		enrollments, err := parseWorkstationList("list.csv", content)
		if err != nil && !strings.HasPrefix(err.Error(), "list.csv:") {
			t.Fatalf("error %q lacks the file's name", err)
		}
		for _, enrollment := range enrollments {
			if membership.ValidateName(enrollment.Name) != nil || enrollment.MaxSampleCount == 0 {
				t.Fatalf("the invalid %+v is accepted", enrollment)
			}
		}
	})
}
