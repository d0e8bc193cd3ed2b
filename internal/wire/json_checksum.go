package wire

import (
	"bytes"
	"errors"
	"slices"
)

const checksumPrefix = `,"checksum":"`

// ErrChecksumMismatch reports a stored JSON object that has changed since AddChecksum.
var ErrChecksumMismatch = errors.New("the checksum does not match the content")

// AddChecksum returns object, which is compact JSON with at least one field, with its hash as the last field.
func AddChecksum(object []byte) []byte {
	fields := object[:len(object)-1]
	return slices.Concat(fields, []byte(checksumPrefix+HashBytes(fields).String()+`"}`))
}

// VerifyChecksum checks a result of AddChecksum. An object without that field, as earlier releases wrote, is no error.
func VerifyChecksum(object []byte) (hasChecksum bool, err error) {
	index := bytes.LastIndex(object, []byte(checksumPrefix))
	if index < 0 {
		return false, nil
	}
	if !bytes.HasPrefix(object[index+len(checksumPrefix):], []byte(HashBytes(object[:index]).String())) {
		return true, ErrChecksumMismatch
	}
	return true, nil
}
