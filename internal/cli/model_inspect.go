package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// modelDescription is the output of "model inspect".
type modelDescription struct {
	*model.Manifest
	ParameterCount int         `json:"averaged_parameter_count"`
	Digest         wire.Digest `json:"model_digest"`
	// Precision is nil in the description of a proposal.
	Precision *modelPrecision `json:"precision,omitempty"`
}

// modelPrecision holds the error bounds of a model, and their conditions.
type modelPrecision struct {
	WorkstationCount int                         `json:"workstation_count"`
	UpdateNorm       float64                     `json:"update_norm"`
	ErrorBounds      map[string]model.ErrorBound `json:"error_bounds"`
	// RoundingError is the result of Manifest.ComputeRoundingError.
	RoundingError float64 `json:"rounding_error"`
	// HasPackedTensors reports that some tensors have no bound, and that RoundingError omits packed rounds.
	HasPackedTensors bool `json:"packed_tensors,omitempty"`
}

func newModelInspectCommand() *cobra.Command {
	var genesisPath string
	var precision modelPrecision
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "List the tensors of a model with their rules and error bounds, or name what is wrong with the file",
		Long: `List the tensors of a model, or name what is wrong with the file.

The error bound limits each element's distance from the weighted mean of the trained files, in a round without clipping.
It is proportional to --update-norm. The limits halve at most once a round, so give the largest norm of recent rounds.
The initial bound also covers a model's first rounds, while the adaptive limits still follow the tensors' values.`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&genesisPath, "genesis", "",
		"take rules, settings and quotas from this genesis file, and allow for two mask layers")
	flags.IntVar(&precision.WorkstationCount, "workstations", membership.MinValidators, "the size of the roster")
	flags.Float64Var(&precision.UpdateNorm, "update-norm", 1, "the largest L2 norm by which training changes a tensor")
	command.MarkFlagsMutuallyExclusive("genesis", "workstations")
	return configureReportCommand(command, func(arguments []string) (*report, error) {
		description, err := inspectModel(arguments[0], genesisPath, precision)
		if err != nil {
			return nil, err
		}
		return &report{description, description.writeTable}, nil
	})
}

// inspectModel completes precision, which holds the flags.
func inspectModel(path, genesisPath string, precision modelPrecision) (*modelDescription, error) {
	if count := precision.WorkstationCount; count < 1 || count > membership.MaxTotalQuota {
		return nil, fmt.Errorf("--workstations is %d, expected 1 to %d", count, membership.MaxTotalQuota)
	}
	if norm := precision.UpdateNorm; !(norm >= model.MinNormLimit && norm <= model.MaxLevelNorm) {
		return nil, fmt.Errorf("--update-norm is %g, expected %g to %g", norm, model.MinNormLimit, model.MaxLevelNorm)
	}
	var manifest *model.Manifest
	settings := membership.GetDefaultSettings(membership.PrivacyExact)
	encoding := settings.GetEncoding(nil, precision.WorkstationCount)
	if genesisPath != "" {
		genesis, err := founding.LoadGenesis(genesisPath)
		if err != nil {
			return nil, err
		}
		manifest = &genesis.Membership.Manifest
		settings = genesis.Membership.Settings
		encoding, _ = genesis.Membership.GetCoarsestEncoding()
	}
	manifest, file, err := loadCanonicalModel(path, manifest, model.InferOptions{})
	if err != nil {
		return nil, err
	}
	precision.WorkstationCount = encoding.MemberCount
	precision.RoundingError = manifest.ComputeRoundingError(encoding)
	precision.ErrorBounds, err = manifest.ListErrorBounds(file, encoding, precision.UpdateNorm)
	if err == nil && settings.UpdateBits == membership.PackedUpdateBits {
		err = precision.includePacking(manifest, file, encoding)
	}
	return &modelDescription{manifest, manifest.CountParameters(), wire.HashBytes(file), &precision}, err
}

// includePacking widens the bounds of encoding to those of a packed round, in which a packed tensor has none.
func (precision *modelPrecision) includePacking(manifest *model.Manifest, file []byte, encoding model.Encoding) error {
	encoding.IsPacked = true
	encoding.ScaleLimit = 0
	bounds, err := manifest.ListErrorBounds(file, encoding, precision.UpdateNorm)
	for name, packed := range bounds {
		other := precision.ErrorBounds[name]
		bounds[name] = model.ErrorBound{
			Settled: max(packed.Settled, other.Settled), Initial: max(packed.Initial, other.Initial),
		}
	}
	precision.HasPackedTensors = len(bounds) < len(precision.ErrorBounds)
	precision.ErrorBounds = bounds
	return err
}

func (description modelDescription) writeTable(table io.Writer) {
	precision := description.Precision
	header := "tensor\tdtype\tshape\telements\trule"
	if precision != nil {
		header += "\terror bound\tinitial bound"
	}
	fmt.Fprintln(table, header)
	for _, spec := range description.Tensors {
		rule := string(spec.Rule)
		if spec.IsConstant {
			rule += ", constant"
		}
		if spec.TiedTo != "" {
			rule = fmt.Sprintf("tied to %q", spec.TiedTo)
		}
		tensor := spec.GetFileTensor()
		fmt.Fprintf(table, "%q\t%s\t%v\t%d\t%s", spec.Name, tensor.DType, tensor.Shape, spec.CountElements(), rule)
		if precision != nil {
			// Adding half a percent makes three digits round up.
			bound, hasBound := precision.ErrorBounds[cmp.Or(spec.TiedTo, spec.Name)]
			if !hasBound && spec.Rule == model.Averaged {
				fmt.Fprint(table, "\tpacked\tpacked")
			} else {
				fmt.Fprintf(table, "\t%.3g\t%.3g", 1.005*bound.Settled, 1.005*bound.Initial)
			}
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "\n%d tensors, %d averaged parameters, model digest %s\n",
		len(description.Tensors), description.ParameterCount, description.Digest)
	if precision != nil {
		fmt.Fprintf(table, "The bounds are for %d workstations that change each tensor by an L2 norm of up to %g.\n"+
			"Under settled adaptive limits, the squared rounding error is up to %.2g%% of an update's squared norm.\n",
			precision.WorkstationCount, precision.UpdateNorm, 100*precision.RoundingError)
		if precision.HasPackedTensors {
			fmt.Fprintln(table, "That holds only in rounds that are not packed. 'fedledger model check' measures the "+
				"error with update_bits=15.")
		}
	}
}
