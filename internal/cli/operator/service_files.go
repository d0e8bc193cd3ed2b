package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/trustfile"
)

// Names in a backup.
const (
	genesisFileName      = "genesis.json"
	initialModelFileName = "model.safetensors"
)

// optionalFileNames lists the files of a validator directory that a backup holds if they exist. A restore keeps an
// existing one, which is at least as recent.
var optionalFileNames = []string{
	trustfile.EpochsFileName, trustfile.ConflictFileName, founding.RequestFileName, founding.StandbyFileName,
	founding.FallbackRoleFileName,
}

// listFiles returns the path of each required file outside the data directory, by its name in a backup.
func listFiles(directory string, configuration config.Config) map[string]string {
	paths := map[string]string{
		config.FileName:          filepath.Join(directory, config.FileName),
		keyfile.IdentityFileName: filepath.Join(config.GetKeyDirectory(directory), keyfile.IdentityFileName),
		genesisFileName:          config.ResolvePath(directory, configuration.GenesisPath),
	}
	if configuration.InitialModelPath != "" {
		paths[initialModelFileName] = config.ResolvePath(directory, configuration.InitialModelPath)
	}
	return paths
}

// serviceFiles holds the verified files outside the data directory.
type serviceFiles struct {
	// plaintexts holds the content of each file by its name in a backup, so that a recipient needs no other key.
	plaintexts map[string][]byte
	key        identity.PublicKey
	genesis    *membership.Genesis
	// trusted has followed the epochs of the genesis file and of the trust file.
	trusted *auditlog.Verifier
}

// loadServiceFiles reads each file once, so that a backup holds the bytes that were verified.
func loadServiceFiles(
	directory string, configuration config.Config, readFile func(name, path string) ([]byte, error),
) (*serviceFiles, error) {
	paths := listFiles(directory, configuration)
	for _, name := range optionalFileNames {
		paths[name] = filepath.Join(directory, name)
	}
	files := &serviceFiles{plaintexts: map[string][]byte{}}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		content, err := readFile(name, paths[name])
		if err == nil {
			files.plaintexts[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) || !slices.Contains(optionalFileNames, name) {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return files, files.parseContents(paths)
}

// parseContents applies the checks of a validator's start. Errors name the file by its element of paths.
func (files *serviceFiles) parseContents(paths map[string]string) error {
	key, err := keyfile.ParseIdentity(paths[keyfile.IdentityFileName], files.plaintexts[keyfile.IdentityFileName])
	if err != nil {
		return err
	}
	files.key = key.GetPublicKey()
	genesisText, err := io.ReadAll(textfile.NewReader(bytes.NewReader(files.plaintexts[genesisFileName])))
	if err == nil {
		files.genesis, err = membership.ParseGenesis(genesisText)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", paths[genesisFileName], err)
	}
	if model, isPresent := files.plaintexts[initialModelFileName]; isPresent {
		if err := founding.CheckFirstModel(&files.genesis.Charter, model); err != nil {
			return fmt.Errorf("%s: %w", paths[initialModelFileName], err)
		}
	}
	var epochs []auditlog.Proof
	for _, name := range []string{trustfile.EpochsFileName, trustfile.ConflictFileName} {
		if content, isPresent := files.plaintexts[name]; isPresent {
			proofs, err := trustfile.ParseEpochs(paths[name], content)
			if err != nil {
				return err
			}
			epochs = append(epochs, proofs...)
		}
	}
	files.trusted, err = core.LoadVerifier(files.genesis, epochs)
	return err
}

func (archive *backupArchive) loadConfiguration() (config.Config, error) {
	configuration := config.GetDefault()
	content, err := archive.readFile(config.FileName)
	if err == nil {
		err = config.DecodeFile(config.FileName, content, &configuration)
	}
	if archive.modelError != nil {
		configuration.InitialModelPath = ""
	}
	return configuration, err
}

func (archive *backupArchive) loadServiceFiles() (*serviceFiles, error) {
	configuration, err := archive.loadConfiguration()
	if err := cmp.Or(err, configuration.Validate()); err != nil {
		return nil, err
	}
	return loadServiceFiles("", configuration, func(name, _ string) ([]byte, error) { return archive.readFile(name) })
}
