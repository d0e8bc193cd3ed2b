package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/doctor"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/validator/dashboard"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the versions of the program, its protocol and its data format, and the kernels in use",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"fedledger %s (protocol %s, data format %s, %s %s/%s)\nkernels: %s\n",
				dashboard.GetProgramVersion(), transport.UpgradeProtocol, store.FormatVersion,
				runtime.Version(), runtime.GOOS, runtime.GOARCH, doctor.CheckKernels().Detail)
			return err
		},
	}
}
