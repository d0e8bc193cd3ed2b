package safetensors

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func buildFile(header string, dataSize int) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header),
		make([]byte, dataSize))
}

func buildEntry(name, dtype, shape, offsets string) string {
	return `"` + name + `":{"dtype":"` + dtype + `","shape":` + shape + `,"data_offsets":` + offsets + `}`
}

func TestParseReferenceFiles(t *testing.T) {
	file := requireValue(Parse(requireValue(os.ReadFile("testdata/all_types.safetensors"))))
	tensors := file.IndexByName()
	for name, dtype := range map[string]DType{"f16": F16, "bf16": BF16, "f32": F32, "f64": F64} {
		actual := make([]float64, 6)
		tensors[name].DType.DecodeFloats(actual, tensors[name].Data)
		if tensors[name].DType != dtype || !slices.Equal(actual, []float64{1.5, -2, 0.25, 0, 96, -0.125}) {
			t.Errorf("%s: dtype=%s, values=%v", name, tensors[name].DType, actual)
		}
	}
	for _, expected := range []Tensor{
		{"counter", I64, []int{}, []byte{7, 0, 0, 0, 0, 0, 0, 0}},
		{"single", F32, []int{1}, []byte{0, 0, 0x40, 0x40}},
		{"empty", F32, []int{0}, []byte{}},
		{"mask<é>", Bool, []int{3}, []byte{1, 0, 1}},
	} {
		if actual := tensors[expected.Name]; !reflect.DeepEqual(actual, &expected) {
			t.Errorf("tensor=%+v, expected %+v", actual, expected)
		}
	}
	if file.Metadata["format"] != "np" {
		t.Errorf("Metadata=%v", file.Metadata)
	}
	data := requireValue(os.ReadFile("testdata/no_metadata.safetensors"))
	if weight := requireValue(Parse(data)).Tensors[0]; &weight.Data[0] != &data[len(data)-24] {
		t.Error("Data does not alias the input")
	}
}

func TestParseAcceptsEdgeCases(t *testing.T) {
	entry := buildEntry("a", "F32", "[]", "[0,4]")
	for _, data := range [][]byte{
		buildFile("{}", 0),
		buildFile("{"+entry+"}     ", 4),
		buildFile(`{"__metadata__":null,`+entry+"}", 4),
		buildFile("{"+entry+","+buildEntry("b", "F32", "[5,0]", "[0,0]")+"}", 4),
		buildFile("{}"+strings.Repeat(" ", 0x0280-2), 0), // the size prefix equals a pickle signature
	} {
		if _, err := Parse(data); err != nil {
			t.Errorf("Parse(%.100q): %v", data, err)
		}
	}
}

func TestParseNamesCause(t *testing.T) {
	first := buildEntry("a", "F32", "[1]", "[0,4]")
	buildSingle := func(dtype, shape, offsets string) []byte {
		return buildFile("{"+buildEntry("a", dtype, shape, offsets)+"}", 4)
	}
	for _, test := range []struct {
		data     []byte
		expected string
	}{
		{[]byte("PK\x03\x04\x00\x00\x08\x08\x00\x00"), "torch.save"},
		{[]byte("\x80\x02\x8a\x0al\xfc\x9cF\xf9 j\xa8P\x19."), "pickle"},
		{[]byte("\x80\x04\x95\x10\x00\x00\x00\x00\x00\x00\x00}"), "pickle"},
		{[]byte("\x93NUMPY\x01\x00v\x00{"), "NumPy"},
		{[]byte("version https://git-lfs.example/spec/v1"), "Git LFS"},
		{append(binary.LittleEndian.AppendUint64(nil, MaxHeaderSize+1), '{'), "exceeds 100000000"},
		{buildFile("", 0), "does not start"},
		{buildFile("[]", 0), "does not start"},
		{buildFile("{}x", 0), "invalid JSON"},
		{buildFile("{\"\xff\":1}", 0), "UTF-8"},
		{buildFile(`{"a":1}`, 0), "expected an object"},
		{buildFile(`{"a":{"dtype":"F32","Shape":[],"data_offsets":[0,4]}}`, 4), "expected a shape"},
		{buildFile(`{"a":{"dtype":"F32","dtype":"F32"}}`, 0), `duplicate name "dtype"`},
		{buildFile(`{"__metadata__":{"epoch":3}}`, 0), "expected a string"},
		{buildFile("{"+first+","+buildEntry(`\u0061`, "F32", "[1]", "[4,8]")+"}", 8), `duplicate name "a"`},
		{buildFile("{"+first+","+buildEntry("b", "F32", "[1]", "[2,6]")+"}", 6), "overlaps"},
		{buildFile("{"+first+","+buildEntry("b", "F32", "[1]", "[5,9]")+"}", 9), "gap"},
		{buildFile("{"+first+"}", 5), "1 trailing bytes"},
		{buildSingle("F33", "[1]", "[0,4]"), `unsupported dtype "F33"`},
		{buildSingle("F32", "[2]", "[0,4]"), "span 4 bytes, expected 8"},
		{buildSingle("F32", "[1]", "[4,0]"), "span -4 bytes"},
		{buildSingle("F32", "[1]", "[0,4,8]"), "two data_offsets"},
		{buildSingle("F32", "[1]", "[null,4]"), "non-negative integers"},
		{buildSingle("F32", "[-1,-1]", "[0,4]"), "non-negative integers"},
		{buildSingle("F32", "[1.0]", "[0,4]"), "non-negative integers"},
		{buildSingle("F32", "[4611686018427387905]", "[0,4]"), "overflows"},
	} {
		if _, err := Parse(test.data); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Parse(%q): error=%v, expected %q", test.data, err, test.expected)
		}
	}
}

func TestParseReportsEveryTruncation(t *testing.T) {
	data := requireValue(os.ReadFile("testdata/all_types.safetensors"))
	for length := range data {
		if _, err := Parse(data[:length]); err == nil || !strings.Contains(err.Error(), "truncated file") {
			t.Fatalf("length=%d: error=%v", length, err)
		}
	}
}

func TestEncodeIsCanonical(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file := &File{Metadata: rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "metadata")}
		for _, name := range rapid.SliceOfNDistinct(rapid.String(), 0, 6, rapid.ID).Draw(t, "names") {
			dtype := rapid.SampledFrom([]DType{F16, BF16, F32, F64, I64, Bool}).Draw(t, "dtype")
			shape := rapid.SliceOfN(rapid.IntRange(0, 3), 0, 3).Draw(t, "shape")
			size := requireValue(GetDataSize(dtype, shape))
			file.Tensors = append(file.Tensors, Tensor{
				name, dtype, shape, rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "data"),
			})
		}
		data := requireValue(Encode(file))
		parsed := requireValue(Parse(data))
		if !reflect.DeepEqual(parsed.IndexByName(), file.IndexByName()) || !maps.Equal(parsed.Metadata, file.Metadata) {
			t.Fatalf("parsed=%+v, expected %+v", parsed, file)
		}
		for index, offset := range requireValue(NewLayout(file.Tensors, file.Metadata)).Offsets {
			if offset%file.Tensors[index].DType.GetSize() != 0 {
				t.Fatalf("tensor %d is misaligned at offset %d", index, offset)
			}
		}
		file.Tensors = rapid.Permutation(file.Tensors).Draw(t, "order")
		if !bytes.Equal(requireValue(Encode(file)), data) {
			t.Fatal("the encoding depends on the order of Tensors")
		}
	})
}

func TestEncodeRefusesInvalidFiles(t *testing.T) {
	scalar := Tensor{Name: "a", DType: Bool, Data: []byte{1}}
	for expected, file := range map[string]File{
		"duplicate":   {Tensors: []Tensor{scalar, scalar}},
		"reserved":    {Tensors: []Tensor{{Name: metadataKey, DType: Bool, Data: []byte{1}}}},
		"len(Data)=0": {Tensors: []Tensor{{Name: "a", DType: Bool}}},
		"negative":    {Tensors: []Tensor{{Name: "a", DType: Bool, Shape: []int{-1}}}},
		"UTF-8":       {Metadata: map[string]string{"a": "\xff"}},
	} {
		if _, err := Encode(&file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(requireValue(os.ReadFile("testdata/all_types.safetensors")))
	f.Add(requireValue(os.ReadFile("testdata/no_metadata.safetensors")))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		reparsed := requireValue(Parse(requireValue(Encode(file))))
		if !reflect.DeepEqual(reparsed.IndexByName(), file.IndexByName()) ||
			!maps.Equal(reparsed.Metadata, file.Metadata) {
			t.Fatalf("reparsed=%+v, expected %+v", reparsed, file)
		}
	})
}

func TestParseAcceptsLeadingWhitespace(t *testing.T) {
	file, err := Parse(buildFile(" \t\r\n"+`{"a":{"dtype":"U8","shape":[1],"data_offsets":[0,1]}}`, 1))
	if err != nil || len(file.Tensors) != 1 {
		t.Errorf("file is %+v (error %v), expected one tensor", file, err)
	}
	for _, header := range []string{"  ", " []", " null", "\v{}"} {
		_, err := Parse(buildFile(header, 0))
		if err == nil {
			t.Errorf("header %q is accepted, expected an error", header)
		}
	}
}
