package byzantine

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"
)

// elementStep is the step from a pointer to its target, or from a list to one of its elements.
const elementStep = -1

// Field locates a value at any depth of a type: a scalar, a byte string, a list, a pointer or a struct.
type Field struct {
	Name string
	// IsLeaf holds if no other field lies inside this one.
	IsLeaf bool
	// steps holds struct field indexes and elementStep.
	steps []int
}

// ListFields returns root itself and each of its encoded fields at any depth.
func ListFields(root reflect.Type) []Field {
	return appendFields(nil, root, Field{Name: root.String()})
}

func appendFields(fields []Field, current reflect.Type, parent Field) []Field {
	parentIndex := len(fields)
	fields = append(fields, parent)
	appendChild := func(child reflect.Type, suffix string, step int) {
		steps := append(slices.Clone(parent.steps), step)
		fields = appendFields(fields, child, Field{Name: parent.Name + suffix, steps: steps})
	}
	switch current.Kind() {
	case reflect.Struct:
		for index := range current.NumField() {
			if field := current.Field(index); field.IsExported() && field.Tag.Get("cbor") != "-" {
				appendChild(field.Type, "."+field.Name, index)
			}
		}
	case reflect.Pointer:
		appendChild(current.Elem(), "*", elementStep)
	case reflect.Slice, reflect.Array:
		if current.Elem().Kind() != reflect.Uint8 {
			appendChild(current.Elem(), "[]", elementStep)
		}
	}
	fields[parentIndex].IsLeaf = len(fields) == parentIndex+1
	return fields
}

// Falsifier replaces fields with false values. It maps the name of a field to the last true value that it replaced,
// which is the only way to get a false digest, signature or certificate that is valid elsewhere.
type Falsifier map[string]reflect.Value

// Falsify changes field in the target of pointer. Equal values of seed make the same kind of change, so that several
// validators can repeat one lie. Rarely, the false value equals the true one.
func (earlierValues Falsifier) Falsify(pointer any, field Field, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	value := reflect.ValueOf(pointer).Elem()
	for _, step := range field.steps {
		value = selectChild(value, step, random.Uint64())
	}
	earlier := earlierValues[field.Name]
	original := reflect.New(value.Type()).Elem()
	original.Set(value)
	earlierValues[field.Name] = original
	switch choice := random.IntN(5); {
	case choice == 0 && earlier.IsValid():
		value.Set(earlier)
	case choice == 1 && !value.IsZero():
		value.SetZero()
	default:
		alterValue(value, random)
	}
}

// selectChild makes the target of a nil pointer and the element of an empty list.
func selectChild(value reflect.Value, step int, choice uint64) reflect.Value {
	switch {
	case step != elementStep:
		return value.Field(step)
	case value.Kind() == reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		return value.Elem()
	case value.Len() == 0:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
	}
	return value.Index(int(choice % uint64(value.Len())))
}

func alterValue(value reflect.Value, random *rand.Rand) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(!value.Bool() || random.IntN(2) == 0)
	case value.CanInt():
		value.SetInt(alterInteger(value.Int(), random))
	case value.CanUint():
		value.SetUint(uint64(alterInteger(int64(value.Uint()), random)))
	case value.CanFloat():
		value.SetFloat([]float64{math.NaN(), math.Inf(1), -1, math.MaxFloat32}[random.IntN(4)])
	case kind == reflect.String:
		text := []byte(value.String())
		alterValue(reflect.ValueOf(&text).Elem(), random)
		value.SetString(string(text))
	case kind == reflect.Array:
		alterValue(value.Index(random.IntN(value.Len())), random)
	case kind == reflect.Slice:
		value.Set(alterList(value, random))
	case kind == reflect.Map:
		key := reflect.New(value.Type().Key()).Elem()
		element := reflect.New(value.Type().Elem()).Elem()
		alterValue(key, random)
		alterValue(element, random)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(random.Int64N(1<<32), 0)))
	case kind == reflect.Pointer && value.IsNil():
		value.Set(reflect.New(value.Type().Elem()))
	default:
		value.SetZero()
	}
}

// alterInteger returns a plausible or an extreme value. A narrower type keeps its low bits.
func alterInteger(value int64, random *rand.Rand) int64 {
	choices := []int64{
		value + 1, value - 1, value + 2, value / 2, value + 3 + random.Int64N(100), random.Int64N(16),
		1<<40 + 1<<30, math.MaxInt64, math.MinInt64, -1,
	}
	return choices[random.IntN(len(choices))]
}

// alterList returns a new list, because list may share its memory with the sender's state.
func alterList(list reflect.Value, random *rand.Rand) reflect.Value {
	length := list.Len()
	// The runtime aligns each allocation of at least 16 bytes, as the body of a message must be.
	altered := reflect.AppendSlice(reflect.MakeSlice(list.Type(), 0, length+16), list)
	choice := random.IntN(6)
	if length == 0 || choice == 0 {
		return reflect.Append(altered, reflect.Zero(list.Type().Elem()))
	}
	index := random.IntN(length)
	switch choice {
	case 1:
		return altered.Slice(0, index)
	case 2:
		return reflect.AppendSlice(altered.Slice(0, index), list.Slice(index+1, length))
	case 3:
		return reflect.Append(altered, list.Index(index))
	case 4:
		reflect.Swapper(altered.Interface())(index, (index+1)%length)
	default:
		alterValue(altered.Index(index), random)
	}
	return altered
}
