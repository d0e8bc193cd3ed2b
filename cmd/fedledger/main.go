// Command fedledger runs and operates a consortium's validators and workstations.
package main

import (
	"os"

	// These roots apply only on a system without any, such as the container, where witnesses and proxies need them.
	_ "golang.org/x/crypto/x509roots/fallback"

	"tavora.example/fedledger/internal/cli"
)

func main() { os.Exit(cli.Main()) }
