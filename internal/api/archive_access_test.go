package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// KB1526.
func TestAccountRoutesDeclareASecurityScheme(t *testing.T) {
	document := newFixture(nil).routes.OpenAPI()
	require.Equal(t, "Authorization", document.Components.SecuritySchemes[readAccessScheme].Name)
	for path, item := range document.Paths {
		if item.Get != nil {
			require.Equal(t, strings.HasPrefix(path, archiveAccountsPrefix), len(item.Get.Security) == 1, path)
		}
	}
}
