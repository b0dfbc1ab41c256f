#!/usr/bin/env python3
"""A gate: it has two positions, and "close" is the safe one. `emberline act` does the rest."""

import argparse
import os
import sys

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--data", required=True, help="the node's data folder")
parser.add_argument("--state", required=True, help="the cursor is kept in the folder STATE.act")
parser.add_argument("--open-within", metavar="SECONDS", help='refuse an "open" that arrives later')
parser.add_argument("--move-within", metavar="SECONDS", default="30", help="give up a move that takes longer")
parser.add_argument("--replay", action="store_true", help="take the last commanded position, as it always does")
parser.add_argument("actuator", nargs="+", help='the program that moves the gate; it is given "open" or "close"')
options = parser.parse_args()
os.environ["PATH"] = os.pathsep.join([*os.get_exec_path(), f"{sys.path[0]}/../../build/release"])  # in a checkout

os.execvp(os.environ.get("EMBERLINE", "emberline"), [
    "emberline", "act", "gate", "--actions", "open,close", "--safe", "close", "--timeout", options.move_within,
    *(["--within", options.open_within] if options.open_within else []),
    "--data", options.data, "--state", f"{options.state}.act", "--", *options.actuator])
