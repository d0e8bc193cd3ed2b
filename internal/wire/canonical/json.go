package canonical

import (
	"cmp"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// EncodeJSON returns value as JSON without whitespace, with map keys in byte order and times in UTC.
//
// It supports booleans, integers, strings, slices, arrays, pointers, maps with string keys, encoding.TextMarshaler,
// compact json.RawMessage values, and structs with embedded structs and the tags "-", omitempty and omitzero. It panics
// on any other type, including floats, whose shortest decimal form is the library's choice.
func EncodeJSON(value any) []byte { return appendValue(nil, reflect.ValueOf(value)) }

func appendValue(output []byte, value reflect.Value) []byte {
	switch value.Kind() {
	case reflect.Interface, reflect.Pointer, reflect.Slice, reflect.Map:
		if value.IsNil() {
			return append(output, "null"...)
		}
	}
	if value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer {
		return appendValue(output, value.Elem())
	}
	switch typed := value.Interface().(type) {
	case json.RawMessage:
		return append(output, typed...)
	case time.Time:
		return appendString(output, FormatTime(typed))
	case encoding.TextMarshaler:
		text, err := typed.MarshalText()
		if err != nil {
			panic(fmt.Errorf("canonical: encode %T: %w", typed, err))
		}
		return appendString(output, string(text))
	}
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		return strconv.AppendBool(output, value.Bool())
	case value.CanInt():
		return strconv.AppendInt(output, value.Int(), 10)
	case value.CanUint():
		return strconv.AppendUint(output, value.Uint(), 10)
	case kind == reflect.String:
		return appendString(output, value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return appendString(output, base64.StdEncoding.EncodeToString(value.Bytes()))
	case kind == reflect.Slice || kind == reflect.Array:
		output = append(output, '[')
		for index := range value.Len() {
			output = appendValue(appendSeparator(output), value.Index(index))
		}
		return append(output, ']')
	case kind == reflect.Map && value.Type().Key().Kind() == reflect.String:
		return append(appendMapMembers(append(output, '{'), value), '}')
	case kind == reflect.Struct:
		return append(appendFields(append(output, '{'), value), '}')
	}
	panic(fmt.Sprintf("canonical: type %v has no JSON encoding", value.Type()))
}

// appendSeparator appends a comma, unless output ends with the start of an array or object.
func appendSeparator(output []byte) []byte {
	if last := output[len(output)-1]; last == '[' || last == '{' {
		return output
	}
	return append(output, ',')
}

func appendMember(output []byte, name string, value reflect.Value) []byte {
	return appendValue(append(appendString(appendSeparator(output), name), ':'), value)
}

func appendMapMembers(output []byte, value reflect.Value) []byte {
	keys := value.MapKeys()
	slices.SortStableFunc(keys, func(left, right reflect.Value) int {
		return strings.Compare(left.String(), right.String())
	})
	for _, key := range keys {
		output = appendMember(output, key.String(), value.MapIndex(key))
	}
	return output
}

func appendFields(output []byte, structure reflect.Value) []byte {
	for field, value := range structure.Fields() {
		name, option, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous && name == "" && value.Kind() == reflect.Struct:
			output = appendFields(output, value)
		case !field.IsExported() || name == "-" || isOmitted(value, option):
		default:
			output = appendMember(output, cmp.Or(name, field.Name), value)
		}
	}
	return output
}

func isOmitted(value reflect.Value, option string) bool {
	switch kind := value.Kind(); {
	case option == "" || value.CanFloat():
		// A float field panics even while it is zero, so that the first test of its entry finds it.
		return false
	case option == "omitzero" && value.Type() == reflect.TypeFor[time.Time]():
		return value.Interface().(time.Time).IsZero()
	case option == "omitzero":
		return value.IsZero()
	case option != "omitempty":
		panic(fmt.Sprintf("canonical: tag option is %q, expected omitempty or omitzero", option))
	case kind == reflect.Slice || kind == reflect.Map || kind == reflect.Array:
		return value.Len() == 0
	default:
		return kind != reflect.Struct && value.IsZero()
	}
}

func appendString(output []byte, text string) []byte {
	const shortEscapeCharacters, shortEscapeLetters = "\"\\\b\f\n\r\t", `"\bfnrt`
	output = append(output, '"')
	for offset, character := range text {
		switch {
		case character == '"' || character == '\\' || character >= '\b' && character <= '\r' && character != '\v':
			output = append(output, '\\', shortEscapeLetters[strings.IndexRune(shortEscapeCharacters, character)])
		case character < ' ', character == '<', character == '>', character == '&',
			character == '\u2028', character == '\u2029',
			character == utf8.RuneError && !strings.HasPrefix(text[offset:], "\ufffd"):
			output = fmt.Appendf(output, `\u%04x`, character)
		default:
			output = utf8.AppendRune(output, character)
		}
	}
	return append(output, '"')
}
