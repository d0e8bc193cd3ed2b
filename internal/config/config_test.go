package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadContent(t *testing.T, content string) (Config, error) {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, FileName), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(directory)
}

func TestWriteThenLoad(t *testing.T) {
	directory, expected := filepath.Join(t.TempDir(), "new"), GetDefault()
	expected.LogLevel = slog.LevelWarn
	expected.PprofAddress = "[::1]:6060"
	expected.InitialModelPath = `C:\o'clock "model"`
	if err := Write(directory, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(directory); err != nil || actual != expected {
		t.Errorf("Load = %+v, %v, expected %+v", actual, err, expected)
	}
	if err := Write(directory, Config{}); err == nil {
		t.Error("Write accepted an empty Config")
	}
}

func TestLoadAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	expected := GetDefault()
	expected.ListenAddress, expected.LogLevel = "127.0.0.1:1", slog.LevelDebug
	if actual, err := loadContent(t, "\ufefflisten_address = '127.0.0.1:1'\r\nlog_level = 'debug'\r\n"); err != nil ||
		actual != expected {
		t.Errorf("Load = %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestLoadNamesTheMistake(t *testing.T) {
	for content, expected := range map[string]string{
		"version = 1\r\n\r\nlisten = ':1'": `config.toml:3: unknown key "listen"`,
		"\n[ledger]\nsize = 1":             `config.toml:2: unknown key "ledger"`,
		"\nlisten_address = 7400":          "config.toml:2: ",
		"\n\nlog_level = 'loud'":           "config.toml:3: ",
		"genesis_path = ":                  "config.toml:1: ",
		"version = 2":                      "version is 2, expected 1",
		"listen_address = 'host'":          `listen_address is "host"`,
		"listen_address = ':70000'":        `listen_address is ":70000"`,
		"dashboard_address = '7480'":       `dashboard_address is "7480"`,
		"link_mbit_s = -1":                 "link_mbit_s is -1",
		"max_send_mbit_s = -1":             "max_send_mbit_s is -1",
		"timeout_factor = 0":               "timeout_factor is 0, expected 1 to 100",
		"timeout_factor = 101":             "timeout_factor is 101",
		"data_directory = ''":              "data_directory is empty",
		"pprof_address = '0.0.0.0:6060'":   "expected a loopback address",
		"pprof_address = ':6060'":          "expected a loopback address",
	} {
		if _, err := loadContent(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%q): %v, expected %q", content, err, expected)
		}
	}
}

func TestResolvePath(t *testing.T) {
	for path, expected := range map[string]string{
		"data": "/validator/data", "../genesis.json": "/genesis.json", "/var/data": "/var/data",
	} {
		if actual := ResolvePath("/validator", path); actual != expected {
			t.Errorf("ResolvePath(%q) = %q, expected %q", path, actual, expected)
		}
	}
}

func TestLoadRefusesADurationWithoutAUnit(t *testing.T) {
	for _, key := range []string{"share_key_lifetime", "scrub_interval", "Scrub_Interval"} {
		if _, err := loadContent(t, key+" = 86400"); err == nil || !strings.Contains(err.Error(), key+" is 86400") {
			t.Errorf("Load of %s without a unit: %v, expected an error that names the key", key, err)
		}
		if _, err := loadContent(t, key+" = '86400s'"); err != nil {
			t.Error(err)
		}
	}
}

func TestFileWithoutKeysIsRefused(t *testing.T) {
	for _, content := range []string{"", "\r\n", "\ufeff", "# Format version of this file.\n"} {
		if _, err := loadContent(t, content); err == nil || !strings.Contains(err.Error(), "sets no key") {
			t.Errorf("%q gives error %v, expected a refusal", content, err)
		}
	}
}
