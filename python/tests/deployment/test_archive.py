"""Unpacks the archive of `make dist` outside the repository, and follows its manual without Go."""

import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path
from urllib.parse import unquote

import pytest

REPOSITORY = Path(__file__).parents[3]
TRAINER = """
import fedledger
for task in fedledger.receive_tasks():
    task.send({"weight": task.get_arrays()["weight"] + 0.25}, sample_count=3)
"""


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    subprocess.run(["make", "dist", f"DIST_DIRECTORY={directory}/output"], cwd=REPOSITORY, check=True)
    subprocess.run(["tar", "-xzf", *directory.glob("output/*.tar.gz")], cwd=directory, check=True)
    (root,) = directory.glob("fedledger-*")
    return root


def read_prose(path):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def list_anchors(path):
    """Return the anchors that GitHub gives the headings."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(path))
    names = [re.sub(r"[^\w\- ]|(?<=\])\(.*?\)", "", heading.lower()).replace(" ", "-") for heading in headings]
    return {name + (f"-{count}" if (count := names[:index].count(name)) else "") for index, name in enumerate(names)}


def find_dead_links(page):
    targets = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(page)))
    for target in targets:
        name, _, anchor = unquote(target).partition("#")
        path = page.parent / name if name else page
        if "://" not in name and (not path.exists() or (anchor and anchor not in list_anchors(path))):
            yield target


def test_dead_links_are_found(tmp_path):
    (tmp_path / "page.md").write_text("# A `b`, c\n[1](#a-b-c) [2](page.md#d) ![3](e.png) [4](https://example.org)")
    assert list(find_dead_links(tmp_path / "page.md")) == ["page.md#d", "e.png"]


def test_archive_has_no_dead_link(archive):
    pages = list(archive.rglob("*.md"))
    assert archive / "docs/training.md" in pages
    assert [f"{page.relative_to(archive)}: {target}" for page in pages for target in find_dead_links(page)] == []


def test_make_installs_the_binaries_without_go(archive, tmp_path):
    for name in ("make", "install"):
        (tmp_path / name).symlink_to(shutil.which(name))
    environment = {"PATH": str(tmp_path), "HOME": str(tmp_path)}
    result = subprocess.run(["make", "install"], cwd=archive, env=environment, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    assert subprocess.check_output([tmp_path / ".local/bin/fedledger", "version"]).startswith(b"fedledger ")


def install_package(directory, requirement):
    """Return the directory of the commands of a new virtual environment."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory / "venv"], check=True)
    pip = [sys.executable, "-m", "pip", "--python", directory / "venv/bin/python"]
    subprocess.run([*pip, "install", "--quiet", "--no-compile", requirement], check=True)
    return directory / "venv/bin"


@pytest.mark.parametrize("pattern", ["dist/fedledger-*manylinux*.whl", "python"])
def test_pip_install_alone_runs_the_demo(archive, tmp_path, pattern):
    (requirement,) = archive.glob(pattern)
    options = {"env": {"PATH": str(install_package(tmp_path, requirement))}, "cwd": tmp_path, "text": True}
    create_model = "import fedledger, numpy; fedledger.save_model({'weight': numpy.zeros(1, 'float32')}, 'model')"
    subprocess.check_call(["python", "-c", create_model], **options)
    command = ["fedledger", "demo", "--model=model", "--rounds=1", "--", "python", "-c", TRAINER]
    assert "4 updates from 12 samples" in subprocess.check_output(command, **options)


def test_tag_of_a_macos_wheel_has_the_version_that_its_binary_needs(tmp_path):
    shutil.copytree(REPOSITORY / "python", tmp_path / "python")
    (tmp_path / "python/RELEASE").write_text("abc darwin arm64")
    (tmp_path / "bin").mkdir()
    header = struct.pack("<8I", 0xFEEDFACF, 0x100000C, 0, 2, 2, 48, 0, 0)
    commands = struct.pack("<2I16x6I", 0x1B, 24, 0x32, 24, 1, 13 << 16, 13 << 16, 0)  # LC_UUID and LC_BUILD_VERSION
    (tmp_path / "bin/fedledger").write_bytes(header + commands)
    subprocess.run([sys.executable, "-m", "pip", "wheel", "--quiet", "--no-deps", "./python"], cwd=tmp_path, check=True)
    assert [path.name.rpartition("-")[2] for path in tmp_path.glob("*.whl")] == ["macosx_13_0_arm64.whl"]


def test_package_installs_from_a_git_url(tmp_path):
    manual = (REPOSITORY / "docs/deployment.md").read_text()
    (requirement,) = re.findall(r"pip install '([^']*git\+URL[^']*)'", manual)
    commands = install_package(tmp_path, requirement.replace("URL", f"file://localhost{REPOSITORY}"))
    environment = {"PATH": os.defpath}
    subprocess.run([commands / "python", "-c", "import fedledger"], cwd=tmp_path, env=environment, check=True)
    assert (commands / "fedledger-flower").exists()
