package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/doctor"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/transport"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the versions of the program, its protocol and its data format, and the kernels in use",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := "(unknown)"
			if build, isKnown := debug.ReadBuildInfo(); isKnown {
				version = build.Main.Version
			}
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"fedledger %s (protocol %s, data format %s, %s %s/%s)\nkernels: %s\n",
				version, transport.UpgradeProtocol, store.FormatVersion,
				runtime.Version(), runtime.GOOS, runtime.GOARCH, doctor.CheckKernels().Detail)
			return err
		},
	}
}
