version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - durationcheck
    - errorlint
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  exclusions:
    rules:
      # Go 1.27 deprecates conversions of simd/archsimd whose replacements Go 1.26 lacks.
      - linters: [govet, staticcheck]
        path: (kernel|workload)_\w+\.go
        text: "SA1019|^inline: "
      # A struct tag cannot span lines.
      - linters: [lll]
        source: '`toml:"'
  settings:
    errcheck:
      exclude-functions:
        # Text for a person. Commands that print data check the error of their writer.
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    lll:
      line-length: 120
      tab-width: 4
    misspell:
      locale: US
      ignore-rules:
        - acknowledgement
        - acknowledgements
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: exported
          arguments: [disable-stuttering-check]
        - name: package-comments

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
