#!/usr/bin/env python3
"""A siren: "sound siren-4=5 siren-5=8" is an event with start times, and "stop" calls it off."""

import argparse
import os
import shlex
import sys

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--data", required=True, help="the node's data folder")
parser.add_argument("--state", required=True, help="the cursor is kept in the folder STATE.act")
parser.add_argument("--within", metavar="SECONDS", default="2", help="stay silent if later than this")
parser.add_argument("horn", nargs="+", help="the program that sounds the horn")
options = parser.parse_args()
os.environ["PATH"] = os.pathsep.join([*os.get_exec_path(), f"{sys.path[0]}/../../build/release"])  # in a checkout

# "stop" ends the horn's program with SIGTERM, at which that must fall silent, and runs nothing else.
os.execvp(os.environ.get("EMBERLINE", "emberline"), [
    "emberline", "act", "siren", "--actions", "sound,stop", "--safe", "stop", "--once", "--late", options.within,
    "--data", options.data, "--state", f"{options.state}.act",
    "--", "sh", "-c", f'[ "$0" = stop ] || exec {shlex.join(options.horn)}'])
