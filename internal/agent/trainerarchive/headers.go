package trainerarchive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// A hospital reviews an archive with its own tar program, and those differ in how they read unusual headers. So the
// bytes of each header must have one of the plain forms that GNU tar, bsdtar, git, Python and Go write.
const (
	blockSize = 512
	// maxHeaderBytes exceeds one extended header of package tar with its entry.
	maxHeaderBytes = 2 << 20
)

var (
	octalPattern = regexp.MustCompile(`^ *[0-7]+[ \x00]*$`)
	// textPattern excludes a second text after the first NUL.
	textPattern = regexp.MustCompile(`^[^\x00]*\x00*$`)
	// signaturePattern matches the start of the compressed formats that tar programs detect.
	signaturePattern = regexp.MustCompile(`^(\x00|BZh\d|LZIP|LRZI|[^\x00]{0,3}[\x01-\x1f\x{fffd}])`)
	// metadataPattern matches the keys of the extended records that change neither the path nor the content of a file.
	metadataPattern = regexp.MustCompile(`^(comment|[acm]time|[ug]id|[ug]name|RHT\.security\.selinux|MSWINDOWS\.\w+|` +
		`SCHILY\.(dev|ino|nlink|fflags|acl\..+|xattr\..+)|LIBARCHIVE\.(creationtime|xattr\..+))$`)
)

// headerRecorder keeps the bytes that are read while isRecording.
type headerRecorder struct {
	stream      io.Reader
	offset      int
	isRecording bool
	recorded    []byte
}

func (recorder *headerRecorder) Read(buffer []byte) (int, error) {
	count, err := recorder.stream.Read(buffer)
	recorder.offset += count
	if recorder.isRecording {
		recorder.recorded = append(recorder.recorded, buffer[:count]...)
		if len(recorder.recorded) > maxHeaderBytes {
			return 0, fmt.Errorf("the headers of an entry have more than %d bytes", maxHeaderBytes)
		}
	}
	return count, err
}

// readHeader is reader.Next, once the previous entry has been read to its end. It adds the bytes of the headers.
func (recorder *headerRecorder) readHeader(reader *tar.Reader) (*tar.Header, []byte, error) {
	paddingSize := -recorder.offset & (blockSize - 1)
	recorder.recorded = recorder.recorded[:0]
	recorder.isRecording = true
	header, err := reader.Next()
	recorder.isRecording = false
	blocks := recorder.recorded[min(paddingSize, len(recorder.recorded)):]
	if errors.Is(err, io.EOF) {
		err = checkEnd(io.MultiReader(bytes.NewReader(blocks), recorder.stream))
	}
	return header, blocks, err
}

// checkEnd returns io.EOF if only zeros follow the last entry.
func checkEnd(rest io.Reader) error {
	buffer := make([]byte, 32<<10)
	for {
		count, err := rest.Read(buffer)
		switch {
		case !isZero(buffer[:count]):
			return errors.New("data follows the last entry, which some tar programs would extract")
		case errors.Is(err, gzip.ErrHeader): // bsdtar pads the compressed stream.
			return io.EOF
		case err != nil:
			return err
		}
	}
}

// checkHeaderBlocks accepts a global header, or an entry's header after at most one extended header.
func checkHeaderBlocks(blocks []byte, header *tar.Header) error {
	size, err := checkBlock(blocks[:blockSize])
	if err != nil {
		return err
	}
	if kind := blocks[156]; kind == tar.TypeXHeader || kind == tar.TypeXGlobalHeader || kind == tar.TypeGNULongName {
		content := blocks[blockSize:][:size]
		if kind != tar.TypeXGlobalHeader && header.Typeflag == tar.TypeXGlobalHeader {
			return errors.New("it has several extended headers")
		}
		if kind != tar.TypeGNULongName {
			err = checkRecords(header, len(content))
		} else if strings.TrimSuffix(string(content), "\x00") != header.Name {
			err = errors.New("its long name is malformed")
		}
		if err != nil || kind == tar.TypeXGlobalHeader {
			return err
		}
		blocks = blocks[blockSize+(size+blockSize-1)/blockSize*blockSize:]
		if blocks[156] != header.Typeflag {
			return errors.New("it has several extended headers, or one and no type")
		}
		if size, err = checkBlock(blocks[:blockSize]); err != nil {
			return err
		}
	}
	if len(blocks) != blockSize || size != header.Size || header.Typeflag == tar.TypeDir && size != 0 {
		return errors.New("it has a link's header or two sizes, or is a directory with content")
	}
	return nil
}

// checkBlock returns the size in a header of the formats V7, ustar or GNU.
func checkBlock(block []byte) (int64, error) {
	for _, field := range [][]byte{block[100:108], block[108:116], block[116:124], block[136:148]} {
		if isBinary := field[0] == 0x80 || field[0] == 0xff; !isBinary && !isZero(field) && !octalPattern.Match(field) {
			return 0, fmt.Errorf("its header has the number %q", field)
		}
	}
	for _, field := range [][]byte{block[329:337], block[337:345]} {
		if !isZero(field) && !octalPattern.Match(field) {
			return 0, fmt.Errorf("its header has the device %q", field)
		}
	}
	// Only ustar has a prefix of the name, although some programs read one in the other formats too.
	unusedStart := map[string]int{
		"ustar\x0000": 500, "ustar  \x00": 345, string(make([]byte, 8)): 345,
	}[string(block[257:265])]
	switch {
	case !octalPattern.Match(block[124:136]) || !octalPattern.Match(block[148:156]):
		return 0, errors.New("its size or checksum is not octal")
	case !isZero(block[unusedStart:]):
		return 0, errors.New("its header has fields outside the formats V7, ustar and GNU")
	case !textPattern.Match(block[:100]) || !textPattern.Match(block[345:500]) || signaturePattern.Match(block):
		return 0, fmt.Errorf("its header has the name %q", bytes.TrimRight(block[:100], "\x00"))
	}
	return strconv.ParseInt(strings.Trim(string(block[124:136]), " \x00"), 8, 64)
}

// checkRecords requires known extended records, which fill sizeBytes with each key once in its shortest form.
func checkRecords(header *tar.Header, sizeBytes int) error {
	for key, value := range header.PAXRecords {
		// Package tar does not apply a global header to the later entries, but other programs do.
		isOwnField := (key == "path" || key == "size") && value != "" && header.Typeflag != tar.TypeXGlobalHeader
		if !isOwnField && !metadataPattern.MatchString(key) || key == "size" && value != fmt.Sprint(header.Size) {
			return fmt.Errorf("it has the extended record %.100q", key)
		}
		length := len(key) + len(value) + len(" =\n")
		sizeBytes -= length + len(strconv.Itoa(length+len(strconv.Itoa(length))))
	}
	if sizeBytes != 0 {
		return errors.New("an extended record is repeated or malformed")
	}
	return nil
}

// hasTarChecksum reports whether GNU tar would read the start of a compressed archive as a header.
func hasTarChecksum(archive []byte) bool {
	if len(archive) < blockSize {
		return false
	}
	digits := strings.TrimLeft(string(archive[148:156]), " \t\n\v\f\r\x00")
	checksum, _ := strconv.ParseInt(digits[:len(digits)-len(strings.TrimLeft(digits, "01234567"))], 8, 64)
	unsignedSum, signedSum := int64(8*' '), int64(8*' ')
	for index, value := range archive[:blockSize] {
		if index < 148 || index >= 156 {
			unsignedSum += int64(value)
			signedSum += int64(int8(value))
		}
	}
	// GNU tar reads an empty field as 0, but not arbitrary bytes.
	isNumber := digits == "" || digits[0] >= '0' && digits[0] <= '7'
	return isNumber && (checksum == unsignedSum || checksum == signedSum)
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
