package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// Consortium describes what Found creates.
type Consortium struct {
	Name      string
	Hospitals []Hospital
	Settings  membership.Settings
	Manifest  *model.Manifest
	// Configuration is what trainers receive.
	Configuration membership.Configuration
	// Model is the first model's safetensors file.
	Model []byte
	// MaxSampleCount applies to every workstation.
	MaxSampleCount uint32
}

// Hospital describes one founder.
type Hospital struct {
	Address          string
	WorkstationCount int
	// IsMember gives the hospital a gateway and no validator. Members follow all other hospitals.
	IsMember bool
	// LinkMbitPerSecond is the approved link rate, or 0 for the default.
	LinkMbitPerSecond uint32
	// DashboardAddress is empty for no dashboard, because validators on one machine cannot share the default port.
	DashboardAddress string
	// Configure, if set, changes the validator's configuration, which by default listens on Address.
	Configure func(*config.Config)
	// StandbyAddress is empty for no standby gateway. ConfigureStandby is Configure for that process.
	StandbyAddress   string
	ConfigureStandby func(*config.Config)
}

// Found creates all hospitals of consortium and their genesis file, in a directory without keys.
func Found(layout Layout, consortium Consortium) (*membership.Genesis, error) {
	auditorKey, err := keyfile.CreateIdentity(layout.GetAuditorDirectory())
	if err != nil {
		return nil, err
	}
	requests, firstWorkstations := make([]*founding.Request, len(consortium.Hospitals)), []int{0}
	for index, hospital := range consortium.Hospitals {
		firstWorkstations = append(firstWorkstations, firstWorkstations[index]+hospital.WorkstationCount)
	}
	if err := forEachHospital(len(requests), func(index int) (err error) {
		requests[index], err = createHospital(layout, consortium, index, firstWorkstations[index])
		return err
	}); err != nil {
		return nil, err
	}
	consortium.Settings.MaxSampleCount = max(consortium.Settings.MaxSampleCount, int(consortium.MaxSampleCount))
	draft, err := founding.AssembleDraft(founding.Terms{
		Name:          consortium.Name,
		FoundedAt:     time.Now(),
		Settings:      consortium.Settings,
		Configuration: consortium.Configuration,
		Manifest:      consortium.Manifest,
		Model:         consortium.Model,
		Auditors:      []membership.Auditor{{Name: "auditor", Key: auditorKey.GetPublicKey()}},
	}, requests)
	if err != nil {
		return nil, err
	}
	genesis, err := collectSignatures(layout, &draft.Charter)
	if err != nil {
		return nil, err
	}
	genesisFile, genesisError := genesis.Format()
	modelFile, modelError := consortium.Manifest.Canonicalize(consortium.Model)
	return genesis, errors.Join(genesisError, modelError,
		os.WriteFile(layout.GetGenesisPath(), genesisFile, 0o644),
		os.WriteFile(layout.GetModelPath(), modelFile, 0o644),
		forEachHospital(len(requests), func(index int) error {
			return InstallGenesis(layout, genesis, []int{index})
		}))
}

// InstallGenesis links the genesis file of layout into the directories of all processes of hospitals.
func InstallGenesis(layout Layout, genesis *membership.Genesis, hospitals []int) error {
	for _, index := range ListProcesses(genesis, hospitals) {
		path := config.ResolvePath(layout.GetValidatorDirectory(index), config.GetDefault().GenesisPath)
		err := os.Link(layout.GetGenesisPath(), path)
		if err != nil {
			return err
		}
	}
	return nil
}

func createHospital(layout Layout, consortium Consortium, index, firstWorkstation int) (*founding.Request, error) {
	hospital, directory := consortium.Hospitals[index], layout.GetValidatorDirectory(index)
	application := founding.Application{
		Name: GetHospitalName(index), Address: hospital.Address, Quota: hospital.WorkstationCount,
		IsMember: hospital.IsMember, LinkMbitPerSecond: hospital.LinkMbitPerSecond,
	}
	for id := firstWorkstation; id < firstWorkstation+hospital.WorkstationCount; id++ {
		key, err := keyfile.CreateIdentity(layout.GetWorkstationDirectory(id))
		if err != nil {
			return nil, err
		}
		application.Workstations = append(application.Workstations,
			membership.Workstation{
				Name: GetWorkstationName(id), Key: key.GetPublicKey(), MaxSampleCount: consortium.MaxSampleCount,
			})
	}
	configuration := config.GetDefault()
	configuration.ListenAddress, configuration.InitialModelPath = hospital.Address,
		filepath.Join("..", "..", modelFileName)
	configuration.DashboardAddress = hospital.DashboardAddress
	if hospital.Configure != nil {
		hospital.Configure(&configuration)
	}
	err := config.Write(directory, configuration)
	if err != nil {
		return nil, err
	}
	application.Standby, err = createStandby(layout, hospital, index)
	if err != nil {
		return nil, err
	}
	request, _, err := founding.InitializeHospital(directory, application, "")
	return request, err
}

func collectSignatures(layout Layout, charter *membership.Charter) (*membership.Genesis, error) {
	// SignDraft would validate and hash the whole charter again for each of up to a thousand hospitals.
	digest := charter.ComputeFoundingDigest()
	signatures := make([]identity.Signature, len(charter.Membership.Hospitals))
	if err := forEachHospital(len(signatures), func(index int) error {
		key, err := keyfile.LoadIdentity(config.GetKeyDirectory(layout.GetValidatorDirectory(index)))
		if err == nil {
			signatures[index] = key.Sign(digest)
		}
		return err
	}); err != nil {
		return nil, err
	}
	signaturesByName := map[string]identity.Signature{}
	for index, signature := range signatures {
		signaturesByName[GetHospitalName(index)] = signature
	}
	return founding.CombineSignatures(charter, signaturesByName)
}

// forEachHospital visits all indexes concurrently, so that their disk syncs overlap.
func forEachHospital(count int, visit func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error {
			if err := visit(index); err != nil {
				return fmt.Errorf("%s: %w", GetHospitalName(index), err)
			}
			return nil
		})
	}
	return group.Wait()
}
