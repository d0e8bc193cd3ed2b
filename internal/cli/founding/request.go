// Package founding creates a genesis file without a trusted party and without moving a secret key.
//
//  1. Each hospital runs CreateKeys and CreateRequest in its own validator directory, and sends the public request.
//  2. Anyone runs AssembleDraft over the requests, and sends the draft.
//  3. Each hospital compares the draft's ledger ID with the others out of band, runs SignDraft, and sends the
//     signature.
//  4. Anyone runs CombineSignatures, and each hospital runs InstallGenesis.
package founding

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/durable/textfile"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// RequestFileName is the name of a hospital's own request in its validator directory.
const RequestFileName = "request.json"

// Request is a hospital's signed application to found or join a consortium. It holds nothing secret.
type Request struct {
	Version      int                      `json:"version"`
	Hospital     membership.Hospital      `json:"hospital"`
	Workstations []membership.Workstation `json:"workstations"`
	Signature    identity.Signature       `json:"signature"`
}

// Application is what a hospital chooses for its request.
type Application struct {
	// Standby is that of a founder, or zero.
	Standby membership.Standby

	Name string
	// IsMember asks for a gateway and no validator.
	IsMember bool
	// Address is the host and port at which others will dial the validator, or workstations a member's gateway.
	Address string
	Quota   int
	// SampleQuota is 0 for the sum of the MaxSampleCount of Workstations.
	SampleQuota uint64
	// LinkMbitPerSecond is the link rate to approve, or 0 for the default.
	LinkMbitPerSecond uint32
	// Workstations need no Hospital field.
	Workstations []membership.Workstation
}

func createIdentity(directory string) (*identity.PrivateKey, error) {
	err := durable.CreateSubdirectory(directory, config.GetKeyDirectory(directory), 0o700)
	if err != nil {
		return nil, err
	}
	return keyfile.CreateIdentity(config.GetKeyDirectory(directory))
}

// CreateKeys makes a validator's identity key and first share key in directory. It never overwrites a key.
func CreateKeys(directory string) error {
	if _, err := createIdentity(directory); err != nil {
		return err
	}
	_, err := keyfile.CreateShareKey(config.GetKeyDirectory(directory))
	return errors.Join(err, config.AllowFirstStart(directory))
}

// CreateRequest signs application with the keys in directory, and writes it there as RequestFileName.
func CreateRequest(directory string, application Application) (*Request, error) {
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(directory))
	if err != nil {
		return nil, err
	}
	request := &Request{Version: membership.RequestVersion, Hospital: membership.Hospital{
		Name: application.Name, Address: application.Address, Quota: application.Quota,
		Key: key.GetPublicKey(), Standby: application.Standby, IsMember: application.IsMember,
		LinkMbitPerSecond: application.LinkMbitPerSecond,
	}}
	if !application.IsMember {
		shareKeys, err := keyfile.LoadShareKeys(config.GetKeyDirectory(directory))
		if err != nil {
			return nil, err
		}
		request.Hospital.ShareKey = shareKeys[len(shareKeys)-1].GetPublicKey()
	}
	for _, workstation := range application.Workstations {
		workstation.Hospital = application.Name
		request.Workstations = append(request.Workstations, workstation)
	}
	own := membership.Membership{Workstations: request.Workstations}
	request.Hospital.SampleQuota = cmp.Or(application.SampleQuota, own.SumEnrolledSamples()[application.Name])
	own.Hospitals = []membership.Hospital{request.Hospital}
	if err := cmp.Or(own.CheckSampleQuotas(), membership.ValidateLinkRate(application.LinkMbitPerSecond)); err != nil {
		return nil, err
	}
	request.Signature = key.Sign(request.computeDigest())
	if err := request.Verify(); err != nil {
		return nil, err
	}
	return request, saveJSONFile(filepath.Join(directory, RequestFileName), request)
}

// LoadRequest reads and verifies a request file.
func LoadRequest(path string) (*Request, error) { return textfile.ParseFile(path, ParseRequest) }

// ParseRequest decodes and verifies the content of a request file.
func ParseRequest(content []byte) (*Request, error) {
	request, err := parseJSON[Request](content, "the "+RequestFileName+" of 'fedledger hospital init'")
	if err != nil {
		return nil, err
	}
	return request, request.Verify()
}

// Verify checks the signature, and that the request enrolls workstations for its own hospital only.
func (request *Request) Verify() error {
	name := request.Hospital.Name
	if request.Version != membership.RequestVersion {
		return fmt.Errorf("the request of hospital %q has version %d, expected %d",
			name, request.Version, membership.RequestVersion)
	}
	if err := membership.ValidateName(name); err != nil {
		return fmt.Errorf("hospital %w", err)
	}
	if !request.Hospital.Key.Verify(request.computeDigest(), request.Signature) {
		return fmt.Errorf("the request of hospital %q was changed after it was signed", name)
	}
	for _, workstation := range request.Workstations {
		if workstation.Hospital != name {
			return fmt.Errorf("the request of hospital %q enrolls workstation %q for hospital %q",
				name, workstation.Name, workstation.Hospital)
		}
	}
	return nil
}

func (request *Request) computeDigest() wire.Digest {
	return membership.ComputeRequestDigest(request.Version, request.Hospital, request.Workstations)
}
