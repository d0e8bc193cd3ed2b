package golden

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"time"
)

// NewSample returns a T in which no exported field is zero, so that each new field changes its encoding.
func NewSample[T any]() *T {
	sample := new(T)
	FillSample(sample)
	return sample
}

// FillSample is NewSample for the value behind pointer.
func FillSample(pointer any) { fillValue(reflect.ValueOf(pointer).Elem(), "") }

// fillValue derives value from the path of field names, so that exchanging two fields changes an array's encoding.
func fillValue(value reflect.Value, path string) {
	number := 1 + sha256.Sum256([]byte(path))[0]%127
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(int64(number), 0).UTC()))
	case value.Type() == reflect.TypeFor[json.RawMessage]():
		value.SetBytes([]byte("{}"))
	case value.CanInt():
		value.SetInt(int64(number))
	case value.CanUint():
		value.SetUint(uint64(number))
	case value.CanFloat():
		value.SetFloat(float64(number) / 4)
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(fmt.Sprint("text-", number))
	default:
		fillContainer(value, path)
	}
}

func fillContainer(value reflect.Value, path string) {
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), path)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), path)
	case reflect.Array:
		fillValue(value.Index(0), path)
	case reflect.Map:
		key := reflect.New(value.Type().Key()).Elem()
		element := reflect.New(value.Type().Elem()).Elem()
		fillValue(key, path+".key")
		fillValue(element, path)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			fillValue(fieldValue, path+"."+field.Name)
		}
	default:
		panic(fmt.Sprintf("%s has type %v, which has no sample", path, value.Type()))
	}
}
