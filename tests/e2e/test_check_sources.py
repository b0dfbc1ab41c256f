"""The memory of which sources have passed a check."""

import json
import os
import shutil
import subprocess


def test_a_source_is_checked_again_unless_it_passed_with_the_same_inputs(repository, tmp_path):
    def check_out(name, flags="-O3"):
        root = tmp_path / name
        for folder in ("scripts", "src/deep", "build/lint"):
            (root / folder).mkdir(parents=True)
        for script in ("check-sources", "job-count"):
            shutil.copy(repository / "scripts" / script, root / "scripts")
        for file, text in {"a.cpp": '#include <vector>\n#include "deep/b.h"\n', "deep/b.h": '#include "deep/c.h"\n',
                           "deep/c.h": "", "deep/unused.h": ""}.items():
            (root / "src" / file).write_text(text)
        (root / "build/lint/compile_commands.json").write_text(
            json.dumps([{"file": str(root / "src/a.cpp"), "command": f"c++ -I{root}/src {flags} -c a.cpp"}]))
        return root

    def is_checked(root, code=0):
        done = subprocess.run([root / "scripts/check-sources", "sh", "-c", f"echo checked; exit {code}"], cwd=root,
                              input="src/a.cpp\n", capture_output=True, text=True,
                              env=os.environ | {"XDG_CACHE_HOME": str(tmp_path / "cache")})
        assert done.returncode == code, done.stderr
        return "checked" in done.stdout

    root = check_out("first")
    assert is_checked(root) and not is_checked(root) and not is_checked(check_out("second"))
    assert is_checked(check_out("third", flags="-O2"))
    assert is_checked(root, code=1) and is_checked(root, code=1)
    for file in ("src/a.cpp", "src/deep/c.h", ".clang-tidy", "src/deep/unused.h"):
        with (root / file).open("a") as text:
            text.write("// a comment\n")
        assert is_checked(root) == ("unused" not in file)
