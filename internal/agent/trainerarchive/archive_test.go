package trainerarchive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// encodeArchive gives each regular file without a size its own name as content.
func encodeArchive(headers ...tar.Header) []byte {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	for _, header := range headers {
		hasContent := header.Typeflag == 0 && header.Size == 0
		if hasContent {
			header.Size = int64(len(header.Name))
		}
		if err := writer.WriteHeader(&header); err != nil {
			panic(err)
		}
		if hasContent {
			_, _ = writer.Write([]byte(header.Name))
		}
	}
	_ = writer.Close() // It fails after a header without its content, which remains in the buffer.
	return buffer.Bytes()
}

func compress(content []byte) []byte {
	var buffer bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return buffer.Bytes()
}

var validArchive = encodeArchive(
	tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "a commit"}},
	tar.Header{Typeflag: tar.TypeDir, Name: "./"},
	tar.Header{Name: "./run.sh", Mode: 0o6777},
	tar.Header{Name: "lib/größe.py"},
	tar.Header{Typeflag: tar.TypeDir, Name: "lib/", Mode: 0o1555},
)

func TestUnpackWritesPrivateFiles(t *testing.T) {
	for _, archive := range [][]byte{validArchive, compress(validArchive)} {
		directory := t.TempDir()
		if err := Unpack(archive, directory); err != nil {
			t.Fatal(err)
		}
		expectedModes := map[string]fs.FileMode{"./run.sh": 0o700, "lib/größe.py": 0o600, "lib": fs.ModeDir | 0o700}
		for name, expectedMode := range expectedModes {
			information, err := os.Lstat(filepath.Join(directory, name))
			if err != nil || information.Mode() != expectedMode {
				t.Fatalf("%s: information=%v, error=%v, expected mode %v", name, information, err, expectedMode)
			}
			if content, _ := os.ReadFile(filepath.Join(directory, name)); name != "lib" && string(content) != name {
				t.Errorf("%s has content %q, expected its name", name, content)
			}
		}
	}
}

type invalidArchive struct {
	content       []byte
	expectedError string
}

func listInvalidArchives() (archives []invalidArchive) {
	add := func(expectedError string, headers ...tar.Header) {
		content := encodeArchive(append([]tar.Header{{Name: "first"}}, headers...)...)
		archives = append(archives, invalidArchive{content, expectedError})
	}
	for _, name := range []string{
		"../outside", "a/../../outside", "/etc/outside", ".", "..", `..\outside`, "c:outside", "a/NUL", "first.",
		"first /a", "a\nb", "\xff", strings.Repeat("a/", 128) + "a",
	} {
		add("expected a relative path", tar.Header{Name: name})
	}
	for _, kind := range []byte{tar.TypeSymlink, tar.TypeLink, tar.TypeChar, tar.TypeBlock, tar.TypeFifo} {
		add("expected a regular file", tar.Header{Typeflag: kind, Name: "link", Linkname: ".."})
	}
	add("an earlier entry", tar.Header{Name: "./FIRST"})
	add("an earlier entry", tar.Header{Name: "first/a"})
	add("an earlier entry", tar.Header{Name: "a/b"}, tar.Header{Name: "a"})
	add("the files exceed", tar.Header{Name: "large", Size: MaxUnpackedBytes})
	add("unexpected EOF", tar.Header{Name: "truncated", Size: 100})
	return append(archives,
		invalidArchive{nil, "has no file"},
		invalidArchive{bytes.Repeat([]byte("PK\x03\x04"), 200), "expected a .tar or .tar.gz"},
		invalidArchive{compress(validArchive)[:60], "unexpected EOF"})
}

func TestInvalidArchiveWritesNothing(t *testing.T) {
	var deepFiles []tar.Header
	for index := range MaxEntryCount/100 + 1 {
		deepFiles = append(deepFiles, tar.Header{Name: fmt.Sprint(index, strings.Repeat("/a", 99))})
	}
	rootEntry := encodeArchive(tar.Header{Typeflag: tar.TypeDir, Name: strings.Repeat("./", 1<<18)})
	rootEntry = rootEntry[:len(rootEntry)-1024] // Without the end marker
	archives := append(listInvalidArchives(),
		invalidArchive{encodeArchive(deepFiles...), "more than 10000 files"},
		invalidArchive{bytes.Repeat(compress(rootEntry), 2*maxStreamBytes/len(rootEntry)), "with its headers"})
	for index, archive := range archives {
		directory := t.TempDir()
		err := Unpack(archive.content, directory)
		if err == nil || !strings.Contains(err.Error(), archive.expectedError) {
			t.Errorf("archive %d: the error is %v, expected %q", index, err, archive.expectedError)
		}
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("archive %d has left %v", index, entries)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(validArchive)
	f.Add(compress(validArchive))
	for _, part := range listAmbiguousParts() {
		f.Add(append(part, validArchive...))
	}
	for _, archive := range listInvalidArchives() {
		f.Add(archive.content)
	}
	f.Fuzz(func(t *testing.T, archive []byte) {
		parent := t.TempDir()
		directory := filepath.Join(parent, "output")
		if err := os.Mkdir(directory, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := Unpack(archive, directory); err != nil && Validate(archive) == nil {
			t.Fatalf("a valid archive fails to unpack: %v", err)
		}
		err := filepath.Walk(parent, func(path string, information fs.FileInfo, err error) error {
			if err == nil && path != parent &&
				(!strings.HasPrefix(path, directory) || information.Mode()&^(fs.ModeDir|0o700) != 0) {
				t.Errorf("%s has mode %v, expected a private file inside %s", path, information.Mode(), directory)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
