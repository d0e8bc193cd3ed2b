package model

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model/safetensors"
)

// Default bounds. A larger bound refuses fewer updates and rounds more coarsely; see docs/models.md.
const (
	networkBound         = 4
	smallModelBound      = 64 // linear models are solved to convergence in one round and move far
	runningMeanBound     = 64
	runningVarianceBound = 1024

	maxSmallModelElementCount = 10_000
	// Fine-tuning on other data replaces BatchNorm's statistics, and moved them by up to 1.7 times their largest
	// initial value. See journal/model-encoding.md.
	statisticMargin = 4
)

// Override changes the tensors whose whole name matches Pattern, in which * stands for any text.
type Override struct {
	Pattern string
	Bound   float64 // 0 leaves the bound unchanged
	Rule    Rule    // "" leaves the rule unchanged
}

// InferOptions adjusts InferManifest. The zero value selects the defaults.
type InferOptions struct {
	// Overrides apply in order, so the last match wins. Each must match a tensor. An override that matches a tied
	// tensor applies to all tensors that share its values. A bound has no effect on a kept tensor.
	Overrides []Override
	// Previous, if not nil, replaces the default rule and bound of each float tensor whose name it has.
	Previous *Manifest
}

// InferManifest returns a valid manifest for a safetensors file. By default, float tensors are averaged and all
// others are kept.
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
	overrides, err := manifest.resolveOverrides(options)
	if err != nil {
		return nil, err
	}
	tensors, err := manifest.matchTensors(file)
	if err != nil {
		return nil, err
	}
	margins := manifest.setDefaults(tensors)
	for index := range specs {
		if err := specs[index].applyOverride(overrides[specs[index].getSourceName()], tensors[index],
			margins[index]); err != nil {
			return nil, err
		}
	}
	indexes := manifest.indexByName()
	for index := range specs {
		source := specs[indexes[specs[index].getSourceName()]]
		specs[index].Bound, specs[index].RoundsTowardZero = source.Bound, source.RoundsTowardZero
	}
	if err := manifest.Validate(); err != nil {
		return nil, err
	}
	return manifest, nil
}

// resolveOverrides merges options into one override for each source name.
func (manifest *Manifest) resolveOverrides(options InferOptions) (map[string]Override, error) {
	resolved := manifest.listInheritedOverrides(options.Previous)
	for _, override := range options.Overrides {
		if override.Bound == 0 && override.Rule == "" || override.Bound < 0 || !isFinite(override.Bound) {
			return nil, fmt.Errorf("override %q: bound=%g, expected a finite positive bound or a rule",
				override.Pattern, override.Bound)
		}
		pattern, err := regexp.Compile("(?s)^" + strings.ReplaceAll(regexp.QuoteMeta(override.Pattern),
			`\*`, ".*") + "$")
		if err != nil {
			return nil, fmt.Errorf("override %q: %w", override.Pattern, err)
		}
		hasMatch := false
		for _, spec := range manifest.Tensors {
			if pattern.MatchString(spec.Name) {
				hasMatch = true
				previous := resolved[spec.getSourceName()]
				resolved[spec.getSourceName()] = Override{
					Bound: cmp.Or(override.Bound, previous.Bound), Rule: cmp.Or(override.Rule, previous.Rule),
				}
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("override %q matches no tensor", override.Pattern)
		}
	}
	return resolved, nil
}

// setDefaults returns, for each tensor, the multiple of its initial values that its default bound must cover.
func (manifest *Manifest) setDefaults(tensors [][]byte) (margins []float64) {
	margins = slices.Repeat([]float64{1}, len(manifest.Tensors))
	elementCount := 0
	for _, spec := range manifest.Tensors {
		elementCount += spec.CountElements()
	}
	for index := range manifest.Tensors {
		spec := &manifest.Tensors[index]
		spec.Rule = Averaged
		_, hasVarianceName := findMeanName(spec.Name)
		switch {
		case !spec.DType.IsFloat():
			spec.Rule = Kept
		case hasVarianceName || manifest.isUnnamedBatchNorm(index-1, tensors):
			spec.Bound, spec.RoundsTowardZero, margins[index] = runningVarianceBound, true, statisticMargin
		case isMeanName(spec.Name) || manifest.isUnnamedBatchNorm(index, tensors):
			spec.Bound, margins[index] = runningMeanBound, statisticMargin
		case elementCount <= maxSmallModelElementCount:
			spec.Bound = smallModelBound
		default:
			spec.Bound = networkBound
		}
	}
	return margins
}

// applyOverride finalizes the rule and bound. A default bound doubles until it covers margin times the values in data.
func (spec *TensorSpec) applyOverride(override Override, data []byte, margin float64) error {
	spec.Rule = cmp.Or(override.Rule, spec.Rule)
	if spec.Rule != Averaged || !spec.DType.IsFloat() {
		spec.Bound, spec.RoundsTowardZero = 0, false
		return nil
	}
	magnitude, err := spec.getMaxMagnitude(data)
	for spec.Bound < margin*magnitude {
		spec.Bound *= 2
	}
	spec.Bound = cmp.Or(override.Bound, spec.Bound)
	return err
}
