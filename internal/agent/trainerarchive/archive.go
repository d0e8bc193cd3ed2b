// Package trainerarchive validates and unpacks the code that a study delivers: a tar file, with or without gzip.
//
// The archive comes from another hospital, so it may hold only regular files and directories, with portable relative
// paths. Owners, times and all permissions but the owner's execute bit are ignored.
package trainerarchive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Limits on the unpacked archive. Directories count as entries, also those that only a file's path implies.
const (
	MaxUnpackedBytes = 256 << 20
	MaxEntryCount    = 10_000
	maxPathBytes     = 255
	// maxStreamBytes also bounds headers, of which a tar reader skips any number between two entries.
	maxStreamBytes = MaxUnpackedBytes + MaxEntryCount<<12
)

// unportablePattern matches what Windows reads as a separator, a drive, a stream, a device or another file's name.
var unportablePattern = regexp.MustCompile(`(?i)[\\:<>"|?*\x00-\x1f]|[. ](/|$)|(^|/)(con|prn|aux|nul|(com|lpt)\d)(/|$)`)

// ambiguousPattern matches the paths that a tar program skips, or that a file system takes for another file's.
var ambiguousPattern = regexp.MustCompile(`(^|/)\.\.(/|$)|\p{Cf}|~\d+(\.[^./]{1,3})?(/|$)`)

// Validate returns the error that Unpack would have on any system with enough space.
func Validate(archive []byte) error {
	return visitEntries(archive, func(_ string, _ *tar.Header, content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}

// Unpack writes the entries to outputDirectory, which must be empty. It writes nothing of an invalid archive.
func Unpack(archive []byte, outputDirectory string) error {
	if err := Validate(archive); err != nil {
		return err
	}
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	return visitEntries(archive, func(name string, header *tar.Header, content io.Reader) error {
		if header.Typeflag == tar.TypeDir {
			return root.MkdirAll(name, 0o700)
		}
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600|fs.FileMode(header.Mode&0o100))
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	})
}

// visitEntries calls visit with the cleaned path of each entry that has passed the checks.
func visitEntries(archive []byte, visit func(name string, header *tar.Header, content io.Reader) error) error {
	var stream io.Reader = bytes.NewReader(archive)
	if bytes.HasPrefix(archive, []byte{0x1f, 0x8b}) {
		if hasTarChecksum(archive) {
			return errors.New("the trainer archive starts as both a gzip and a tar file, expected only one")
		}
		var err error
		stream, err = gzip.NewReader(stream)
		if err != nil {
			return fmt.Errorf("decompress the trainer archive: %w", err)
		}
	}
	limited := &io.LimitedReader{R: stream, N: maxStreamBytes}
	recorder := &headerRecorder{stream: limited}
	reader := tar.NewReader(recorder)
	listing := entryListing{isFile: map[string]bool{}}
	for {
		header, blocks, err := recorder.readHeader(reader)
		switch {
		case limited.N == 0:
			return fmt.Errorf("the trainer archive has more than %d bytes with its headers", maxStreamBytes)
		case errors.Is(err, io.EOF) && listing.fileCount == 0:
			return errors.New("the trainer archive has no file")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("read the trainer archive, expected a .tar or .tar.gz file: %w", err)
		}
		name := path.Clean(header.Name)
		// `git archive` starts with a global header, and `tar -C DIRECTORY .` with the root.
		isSkipped := header.Typeflag == tar.TypeXGlobalHeader || header.Typeflag == tar.TypeDir && name == "."
		if !isSkipped {
			err = listing.addEntry(name, header)
		}
		if err == nil {
			if err = checkHeaderBlocks(blocks, header); err != nil {
				err = fmt.Errorf("%w, on which tar programs can disagree", err)
			}
		}
		if err == nil && !isSkipped {
			err = visit(name, header, reader)
		}
		if err != nil {
			return fmt.Errorf("entry %.300q of the trainer archive: %w", header.Name, err)
		}
	}
}

// entryListing holds the entries that have been accepted.
type entryListing struct {
	// isFile has the paths in lower case, because the file systems of Windows and macOS ignore case. That of
	// macOS also ignores the Unicode normalization.
	isFile    map[string]bool
	fileCount int
	sizeBytes int64
}

func (listing *entryListing) addEntry(name string, header *tar.Header) error {
	isFile := header.Typeflag == tar.TypeReg
	switch {
	case !isFile && header.Typeflag != tar.TypeDir:
		return fmt.Errorf("its type is %q, expected a regular file or a directory; GNU tar replaces links with "+
			"--dereference --hard-dereference", header.Typeflag)
	case !fs.ValidPath(name) || len(name) > maxPathBytes || unportablePattern.MatchString(name):
		return fmt.Errorf("expected a relative path of at most %d bytes that stays inside the archive and is valid "+
			"on Windows", maxPathBytes)
	case ambiguousPattern.MatchString(header.Name) || len(header.Name) > maxPathBytes+len(".//") ||
		isFile && path.Base(name) != header.Name[strings.LastIndex(header.Name, "/")+1:]:
		return errors.New(`expected a relative path without "..", invisible characters or a short name of Windows, ` +
			"and no slash at the end of a file's")
	case header.Size < 0 || header.Size > MaxUnpackedBytes-listing.sizeBytes:
		return fmt.Errorf("with its %d bytes, the files exceed %d bytes", header.Size, MaxUnpackedBytes)
	}
	listing.sizeBytes += header.Size
	if isFile {
		listing.fileCount++
	}
	foldedName := norm.NFC.String(strings.ToLower(strings.ToUpper(norm.NFD.String(name))))
	for key := foldedName; key != "."; key = path.Dir(key) {
		wasFile, isListed := listing.isFile[key]
		if isListed && (isFile || wasFile) {
			return fmt.Errorf("an earlier entry has the path %q, apart from case", key)
		}
		listing.isFile[key] = isFile
		isFile = false
	}
	if len(listing.isFile) > MaxEntryCount {
		return fmt.Errorf("there are more than %d files and directories", MaxEntryCount)
	}
	return nil
}
