package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOrdersInUTF16AreRefused(t *testing.T) {
	for _, text := range []string{"\xff\xfe{\x00}\x00\n\x00", "{}\n{\x00}\x00\n\x00"} {
		file := filepath.Join(t.TempDir(), "orders")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := dispatch(t.Context(), nil, file); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
