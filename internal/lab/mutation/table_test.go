package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const moduleRoot = "../../.."

func TestEveryMutationAppliesAndHasAUniqueName(t *testing.T) {
	mutations, err := loadMutations(moduleRoot)
	require.NoError(t, err)
	isNameUsed := map[string]bool{}
	for _, m := range mutations {
		if _, err := m.buildSource(moduleRoot); err != nil {
			t.Errorf("%s: %v", m.Name, err)
		}
		assert.False(t, isNameUsed[m.Name], "two mutations have the name %q", m.Name)
		isNameUsed[m.Name] = true
	}
}

func TestEveryRuleHasAMutation(t *testing.T) {
	mutations, err := loadMutations(moduleRoot)
	require.NoError(t, err)
	for rule := 1; rule <= 16; rule++ {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return strings.HasPrefix(m.Name, fmt.Sprintf("R%d ", rule)) }) {
			t.Errorf("R%d has no mutation", rule)
		}
	}
}
