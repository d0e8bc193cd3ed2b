package model

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model/safetensors"
)

// Override changes the tensors whose whole name matches Pattern, in which * stands for any text.
type Override struct {
	Pattern string
	Rule    Rule
}

// InferOptions adjusts InferManifest. The zero value selects the defaults.
type InferOptions struct {
	// Overrides apply in order, so the last match wins. Each must match a tensor. An override that matches a tied
	// tensor applies to all tensors that share its values.
	Overrides []Override
	// Previous, if not nil, replaces the default rule of each tensor whose name it has.
	Previous *Manifest
}

// InferManifest returns a valid manifest for a safetensors file. By default, float and complex tensors are averaged
// and all others are kept.
func InferManifest(file []byte, options InferOptions) (*Manifest, error) {
	parsed, err := safetensors.Parse(file)
	if err != nil {
		return nil, err
	}
	specs, err := readStructure(parsed)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Tensors: specs}
	rules, err := manifest.resolveOverrides(options)
	if err != nil {
		return nil, err
	}
	tensors, err := manifest.matchTensors(file)
	if err != nil {
		return nil, err
	}
	if err := manifest.setRules(tensors, rules); err != nil {
		return nil, err
	}
	manifest.selectTieStorage(file)
	if err := manifest.Validate(); err != nil {
		return nil, err
	}
	return manifest, nil
}

// resolveOverrides returns the rules that options give, by source name.
func (manifest *Manifest) resolveOverrides(options InferOptions) (map[string]Rule, error) {
	rules := manifest.listInheritedRules(options.Previous)
	for _, override := range options.Overrides {
		pattern, err := regexp.Compile("(?s)^" + strings.ReplaceAll(regexp.QuoteMeta(override.Pattern),
			`\*`, ".*") + "$")
		if err != nil {
			return nil, fmt.Errorf("override %q: %w", override.Pattern, err)
		}
		hasMatch := false
		for _, spec := range manifest.Tensors {
			if pattern.MatchString(spec.Name) {
				hasMatch = true
				rules[spec.getSourceName()] = override.Rule
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("override %q matches no tensor", override.Pattern)
		}
	}
	return rules, nil
}

// setRules applies rules or the defaults, and marks the variances. Averaged values must be finite.
func (manifest *Manifest) setRules(tensors [][]byte, rules map[string]Rule) error {
	runLengths := manifest.listVectorRunLengths()
	for index := range manifest.Tensors {
		spec := &manifest.Tensors[index]
		rule, isChosen := rules[spec.getSourceName()]
		if !isAveragable(spec.DType) {
			spec.Rule = cmp.Or(rule, Kept)
			spec.IsConstant = !isChosen && !spec.isCounter()
			continue
		}
		spec.Rule = cmp.Or(rule, Averaged)
		if spec.Rule != Averaged {
			continue
		}
		if spec.DType == safetensors.C64 {
			spec.DType = safetensors.F32
			spec.Shape = slices.Concat(spec.Shape, []int{2})
			spec.IsComplex = true
		}
		if err := spec.checkFinite(tensors[index]); err != nil {
			return err
		}
		_, hasVarianceName := findMeanName(spec.Name)
		spec.RoundsTowardZero = !spec.IsComplex &&
			(hasVarianceName || manifest.isUnnamedBatchNorm(index-1, tensors, runLengths))
	}
	indexes := manifest.indexByName()
	for index, spec := range manifest.Tensors {
		manifest.Tensors[index].RoundsTowardZero = manifest.Tensors[indexes[spec.getSourceName()]].RoundsTowardZero
	}
	return nil
}
