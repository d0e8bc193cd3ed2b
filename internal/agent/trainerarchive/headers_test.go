package trainerarchive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// encodeEntry returns a ustar entry with the fields of edits, which are by offset.
func encodeEntry(kind byte, name, content string, edits map[int]string) []byte {
	entry := make([]byte, blockSize+(len(content)+blockSize-1)/blockSize*blockSize)
	for _, fields := range []map[int]string{{
		0: name, 100: "0000700", 108: "0000000", 116: "0000000", 124: fmt.Sprintf("%011o", len(content)),
		136: "00000000000", 148: "        ", 156: string(kind), 257: "ustar\x0000", blockSize: content,
	}, edits} {
		for _, offset := range slices.Sorted(maps.Keys(fields)) {
			copy(entry[offset:], fields[offset])
		}
	}
	checksum := 0
	for _, value := range entry[:blockSize] {
		checksum += int(value)
	}
	copy(entry[148:], fmt.Sprintf("%06o\x00", checksum))
	return entry
}

// listAmbiguousParts returns entries that differ between tar programs or file systems, before a plain entry.
func listAmbiguousParts() map[string][]byte {
	plain := encodeEntry(tar.TypeReg, "train.sh", "hidden", nil)
	extend := func(kind byte, content string) []byte { return encodeEntry(kind, "header", content, nil) }
	return map[string][]byte{
		"a global path":        extend('g', "17 path=other.sh\n"),
		"a global size":        extend('g', "10 size=0\n"),
		"a path before global": slices.Concat(extend('x', "17 path=other.sh\n"), extend('g', "13 comment=a\n")),
		"two extended headers": slices.Concat(extend('x', "17 path=other.sh\n"), extend('x', "13 comment=a\n")),
		"a path and long name": slices.Concat(extend('x', "17 path=other.sh\n"), extend('L', "third.sh\x00")),
		"an empty long name":   extend('L', "\x00"),
		"a long link":          extend('K', "other.sh\x00"),
		"an empty path":        extend('x', "8 path=\n"),
		"a signed length":      extend('x', "+18 path=other.sh\n"),
		"a repeated path":      extend('x', "17 path=other.sh\n17 path=third.sh\n"),
		"a second size":        extend('x', "10 size=1\n"),
		"a sparse name":        extend('x', "28 GNU.sparse.name=other.sh\n"),
		"a directory's data":   encodeEntry(tar.TypeDir, "lib/", string(plain), nil),
		"a file with a slash":  encodeEntry(tar.TypeReg, "other.sh/", string(plain), nil),
		"a file with a dot":    encodeEntry(tar.TypeReg, "other.sh/.", "a", nil),
		"an inner parent":      encodeEntry(tar.TypeReg, "lib/../other.sh", "a", nil),
		"a prefix in GNU":      encodeEntry(tar.TypeReg, "other.sh", "a", map[int]string{262: "  \x00", 345: "lib"}),
		"a prefix in V7":       encodeEntry(tar.TypeReg, "other.sh", "a", map[int]string{263: "\x00\x00", 345: "lib"}),
		"a size after a NUL":   encodeEntry(tar.TypeReg, "other.sh", string(plain), map[int]string{124: "\x00\x00"}),
		"a bzip2 signature":    encodeEntry('x', "BZh91AY&SY", "13 comment=a\n", nil),
		"an entry after zeros": slices.Concat(plain, make([]byte, 2*blockSize)),
		"an invisible letter":  encodeEntry(tar.TypeReg, "last\u200c.sh", "a", nil),
		"a short name":         encodeEntry(tar.TypeReg, "LAST~1.SH", "a", nil),
		"two normalizations": slices.Concat(encodeEntry(tar.TypeReg, "\u00e9", "a", nil),
			encodeEntry(tar.TypeReg, "e\u0301", "b", nil)),
	}
}

func TestAmbiguousArchivesAreRefused(t *testing.T) {
	last := slices.Concat(encodeEntry(tar.TypeReg, "last.sh", "reviewed", nil), make([]byte, 2*blockSize))
	if err := Validate(last); err != nil {
		t.Fatal(err)
	}
	for name, part := range listAmbiguousParts() {
		if Validate(slices.Concat(part, last)) == nil {
			t.Errorf("an archive with %s is valid, expected an error", name)
		}
	}

	// The extra field of gzip holds a whole archive, whose first header starts with the bytes of gzip's own.
	const gzipHeader = "\x1f\x8b\x08\x04\x00\x00\x00\x00\x00\xff\xf4\x0b"
	inner := slices.Concat(encodeEntry('x', gzipHeader, "13 comment=a\n", nil), last)
	var polyglot bytes.Buffer
	writer := gzip.NewWriter(&polyglot)
	writer.Extra = inner[len(gzipHeader):]
	_, _ = writer.Write(validArchive)
	_ = writer.Close()
	if !bytes.HasPrefix(polyglot.Bytes(), inner) || Validate(polyglot.Bytes()) == nil {
		t.Error("a file that is both a gzip and a tar file is valid, or is not both; expected an error")
	}
}

func readFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		files[name] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestTarExtractsWhatAValidArchiveRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	texts := []string{"\x00", " ", "/", ".", "./", "..", "a", "1", "5", "x", "L", "g", "\x80", "ustar  \x00", "tar\x00"}
	offsets := []int{0, 1, 2, 3, 99, 108, 124, 125, 133, 134, 135, 136, 156, 257, 262, 263, 329, 345, 346, 476, 508}
	contents := map[byte][]string{
		'0': {"", "text", string(encodeEntry('0', "inner", "text", nil))}, '5': {""}, 'L': {"long\x00"},
		'x': {"17 path=other.sh\n", "10 size=4\n", "13 comment=a\n"}, 'g': {"13 comment=a\n", "17 path=other.sh\n"},
	}
	for validCount := 0; validCount < 200; {
		var archive []byte
		for index := range 4 {
			kind := "0005xgL"[random.IntN(7)]
			edits := map[int]string{offsets[random.IntN(len(offsets))]: texts[random.IntN(len(texts))]}
			if random.IntN(2) == 0 {
				edits = nil
			}
			if edits[508] != "" {
				edits[508] = "tar\x00"
			}
			content := contents[kind][random.IntN(len(contents[kind]))]
			archive = append(archive, encodeEntry(kind, fmt.Sprint("f", index), content, edits)...)
		}
		archive = append(archive, make([]byte, 2*blockSize)...)
		if Validate(archive) != nil {
			continue
		}
		validCount++
		executed, reviewed := t.TempDir(), t.TempDir()
		command := exec.CommandContext(t.Context(), "tar", "--no-same-owner", "-xf", "-", "-C", reviewed)
		command.Stdin = bytes.NewReader(archive)
		output, _ := command.CombinedOutput() // It may warn of a field that decides no file.
		if err := Unpack(archive, executed); err != nil || !maps.Equal(readFiles(t, executed), readFiles(t, reviewed)) {
			t.Fatalf("tar extracts %q (%s), expected %q (%v) from %q", readFiles(t, reviewed), output,
				readFiles(t, executed), err, bytes.ReplaceAll(archive, make([]byte, 16), nil))
		}
	}
}

func TestArchivesOfTarAreValid(t *testing.T) {
	directory := t.TempDir()
	names := []string{"größe.py", "日本語.py", "train.py~", strings.Repeat("directory/", 12) + "train.py"}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, flag := range []string{"--format=ustar", "--format=pax", "--gzip"} {
		archive, err := exec.CommandContext(t.Context(), "tar", flag, "-cf", "-", "-C", directory, ".").Output()
		output := t.TempDir()
		if err == nil {
			err = Unpack(append(archive, make([]byte, blockSize)...), output)
		}
		if err != nil || !maps.Equal(readFiles(t, output), readFiles(t, directory)) {
			t.Errorf("%s gives %q and the error %v, expected %q", flag, readFiles(t, output), err, names)
		}
	}
}
