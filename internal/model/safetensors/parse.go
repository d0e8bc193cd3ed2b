package safetensors

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// foreignFormats lists the signatures of files that users mistake for safetensors.
var foreignFormats = []struct{ signature, description string }{
	{"PK\x03\x04", "a zip archive, as written by torch.save (with a pickle inside) or numpy.savez"},
	{"\x80\x02", "a Python pickle, as written by older versions of torch.save"},
	{"\x80\x03", "a Python pickle"},
	{"\x80\x04", "a Python pickle"},
	{"\x80\x05", "a Python pickle"},
	{"\x93NUMPY", "a NumPy .npy array"},
	{"\x89HDF", "an HDF5 file"},
	{"GGUF", "a GGUF file"},
	{"\x1f\x8b\x08", "a gzip file"},
	{"version https://git-lfs", "a Git LFS pointer"},
}

// headerEntry is a tensor whose data range is not yet checked against the file.
type headerEntry struct {
	tensor     Tensor
	start, end int
}

// Parse validates data and returns its tensors, whose Data fields alias data.
func Parse(data []byte) (*File, error) {
	file, entries, err := parseEntries(data)
	if err != nil {
		return nil, err
	}
	body := data[GetHeaderEnd(data):]
	slices.SortStableFunc(entries, func(left, right headerEntry) int {
		return cmp.Or(left.start-right.start, left.end-right.end, cmp.Compare(left.tensor.Name, right.tensor.Name))
	})
	offset := 0
	for _, entry := range entries {
		switch name := entry.tensor.Name; {
		case entry.start < offset:
			return nil, fmt.Errorf("tensor %q: data at offset %d overlaps a tensor that ends at %d",
				name, entry.start, offset)
		case entry.start > offset:
			return nil, fmt.Errorf("tensor %q: data at offset %d leaves a gap after offset %d",
				name, entry.start, offset)
		case entry.end > len(body):
			return nil, fmt.Errorf("truncated file: tensor %q ends at data offset %d, but the file has %d data bytes",
				name, entry.end, len(body))
		}
		offset = entry.end
		entry.tensor.Data = body[entry.start:entry.end:entry.end]
		file.Tensors = append(file.Tensors, entry.tensor)
	}
	if offset != len(body) {
		return nil, fmt.Errorf("%d trailing bytes after the last tensor", len(body)-offset)
	}
	return file, nil
}

// GetHeaderEnd returns how many bytes ParseHeader needs of a file that begins with start. For a start that is too short
// or has an invalid header size, that is len(start).
func GetHeaderEnd(start []byte) int {
	if len(start) < prefixSize || binary.LittleEndian.Uint64(start) > MaxHeaderSize {
		return len(start)
	}
	return prefixSize + int(binary.LittleEndian.Uint64(start))
}

// ParseHeader returns the metadata and the tensors, without their Data, of a file that begins with start.
func ParseHeader(start []byte) (*File, error) {
	file, entries, err := parseEntries(start)
	for _, entry := range entries {
		file.Tensors = append(file.Tensors, entry.tensor)
	}
	return file, err
}

// parseEntries returns the metadata and the entries of the header with which data starts.
func parseEntries(data []byte) (*File, []headerEntry, error) {
	header, err := findHeader(data)
	if err != nil {
		return nil, nil, err
	}
	file, entries, err := parseHeader(header)
	if err != nil {
		return nil, nil, fmt.Errorf("invalid safetensors header: %w", err)
	}
	return file, entries, nil
}

func findHeader(data []byte) ([]byte, error) {
	headerSize := uint64(0)
	if len(data) >= prefixSize {
		headerSize = binary.LittleEndian.Uint64(data)
	}
	// A valid header size can start with a signature, so signatures are only consulted for invalid files.
	text := bytes.TrimLeft(data[min(len(data), prefixSize):], " \t\r\n")
	hasForeignStart := len(text) > 0 && text[0] != '{'
	if hasForeignStart || headerSize > MaxHeaderSize {
		for _, format := range foreignFormats {
			if bytes.HasPrefix(data, []byte(format.signature)) {
				return nil, fmt.Errorf("not a safetensors file: it is %s; save the model with the safetensors "+
					"library", format.description)
			}
		}
	}
	switch {
	case len(data) < prefixSize:
		return nil, fmt.Errorf("truncated file: %d bytes, expected at least %d", len(data), prefixSize)
	case headerSize > MaxHeaderSize:
		return nil, fmt.Errorf("not a safetensors file: header size %d exceeds %d bytes",
			headerSize, MaxHeaderSize)
	case hasForeignStart || headerSize == 0:
		return nil, errors.New("not a safetensors file: the header does not start with '{'")
	case int(headerSize) > len(data)-prefixSize:
		return nil, fmt.Errorf("truncated file: header size is %d, but %d bytes follow",
			headerSize, len(data)-prefixSize)
	}
	return data[prefixSize : prefixSize+headerSize], nil
}

func parseHeader(header []byte) (*File, []headerEntry, error) {
	if !utf8.Valid(header) {
		return nil, nil, errors.New("invalid UTF-8")
	}
	// This checks the syntax of the whole header, including what follows the object.
	if err := json.Unmarshal(header, &struct{}{}); err != nil {
		return nil, nil, fmt.Errorf("invalid JSON: %w", err)
	}
	file := &File{Metadata: map[string]string{}}
	var entries []headerEntry
	err := visitMembers(header, func(name string, value json.RawMessage) error {
		if name == metadataKey {
			return parseMetadata(value, file.Metadata)
		}
		entry, err := parseEntry(value)
		entry.tensor.Name = name
		entries = append(entries, entry)
		return err
	})
	return file, entries, err
}

func parseMetadata(object json.RawMessage, metadata map[string]string) error {
	if string(object) == "null" {
		return nil
	}
	return visitMembers(object, func(key string, value json.RawMessage) error {
		var text *string
		if json.Unmarshal(value, &text) != nil || text == nil {
			return fmt.Errorf("value is %.32s, expected a string", value)
		}
		metadata[key] = *text
		return nil
	})
}

func parseEntry(object json.RawMessage) (entry headerEntry, err error) {
	var offsets []int
	err = visitMembers(object, func(key string, value json.RawMessage) (err error) {
		switch key {
		case "dtype":
			err = json.Unmarshal(value, &entry.tensor.DType)
		case "shape":
			entry.tensor.Shape, err = parseIntegers(value)
		case "data_offsets":
			offsets, err = parseIntegers(value)
		}
		return err
	})
	if err != nil {
		return entry, err
	}
	if entry.tensor.Shape == nil || len(offsets) != 2 {
		return entry, errors.New("expected a shape and two data_offsets")
	}
	entry.start, entry.end = offsets[0], offsets[1]
	size, err := GetDataSize(entry.tensor.DType, entry.tensor.Shape)
	if err == nil && entry.end-entry.start != size {
		err = fmt.Errorf("data_offsets %v span %d bytes, expected %d for dtype %s and shape %v",
			offsets, entry.end-entry.start, size, entry.tensor.DType, entry.tensor.Shape)
	}
	return entry, err
}

func parseIntegers(array json.RawMessage) ([]int, error) {
	var integers []int
	// encoding/json would decode null as 0.
	if bytes.Contains(array, []byte("null")) || bytes.ContainsRune(array, '-') ||
		json.Unmarshal(array, &integers) != nil {
		return nil, fmt.Errorf("value is %.64s, expected an array of non-negative integers", array)
	}
	return integers, nil
}

// visitMembers calls visit for each member of a JSON object. Unlike json.Unmarshal, it rejects duplicate keys.
func visitMembers(object []byte, visit func(key string, value json.RawMessage) error) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return fmt.Errorf("value is %.32s, expected an object", object)
	}
	seenKeys := map[string]bool{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		key, _ := token.(string)
		if seenKeys[key] {
			return fmt.Errorf("duplicate name %q", key)
		}
		seenKeys[key] = true
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return fmt.Errorf("%q: %w", key, err)
		}
	}
	return nil
}
