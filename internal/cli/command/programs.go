package command

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Find returns the path of another of Tarn's programs: the one beside this program, or else the one on the PATH.
func Find(program string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), program), program} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("this needs the program %s, beside %s or on the PATH; `make build` builds both", program, filepath.Base(self))
}

// HandOver replaces this process with another of Tarn's programs. It returns only if that fails.
func HandOver(program string, args []string) error {
	path, err := Find(program)
	if err != nil {
		return err
	}
	return syscall.Exec(path, append([]string{path}, args...), os.Environ())
}
