#!/usr/bin/env bash
# Sourced by scripts that are made of steps. Every step runs, so that one failure does not hide another.
# Each step's whole output is kept in build/steps, with the folders of the Python tests that failed.
# The outermost script sums up at its end, since a CI service may keep only that.

# step NAME COMMAND...: a failure sets the script's exit code, and does not end it.
step() {
    local name=$1 started=$SECONDS
    echo "== $name"
    echo unfinished >"$STEPS/$name.verdict"
    echo "$name" >>"$STEPS/order"
    local verdict=ok
    KEEP_FAILURES_IN=$STEPS/$name "${@:2}" 2>&1 | tee "$STEPS/$name.log" || verdict=FAILED
    printf '%-6s %5d s, until %5d s' "$verdict" $((SECONDS - started)) $((EPOCHSECONDS - STEPS_BEGAN)) \
        >"$STEPS/$name.verdict"
}

has_passed() {
    grep --quiet '^ok' "$STEPS/$1.verdict"
}

# side_by_side COMMAND...: runs these shell commands at once if there are cores for that, and otherwise in turn.
side_by_side() {
    local command process running=() code=0 jobs jobs_min=8
    jobs=$(scripts/job-count)
    for command in "$@"; do
        if ((jobs < jobs_min || $# == 1)); then
            (eval "$command") || code=1
        else
            echo "== Starting $command"
            print_when_done "$command" </dev/null &
            running+=("$!")
        fi
    done
    for process in "${running[@]}"; do
        wait "$process" || code=1
    done
    return "$code"
}

print_when_done() {
    local output code=0
    trap - INT QUIT # `&` ignores them, but Ctrl-C and the tests' own signals must work
    output=$(mktemp --tmpdir="$STEPS")
    (eval "$1") &>"$output" || code=1
    flock "$STEPS" cat "$output"
    rm "$output"
    return "$code"
}

# The lines of a step's output that say why it failed.
causes_in() {
    case $1 in
    */pytest-*) awk '/^_+ .* _+$/ {print; left = 30} /^(E  |tests\/.*:[0-9]+: )/ && left-- > 0' "$1" ;;
    */ctest-*) grep --text --no-group-separator --after-context 8 -E ': Failure$|Sanitizer|runtime error|Falsifiable' "$1" ;;
    *) grep --text -E '(error|warning)[: ]' "$1" | head -n 40 ;;
    esac | head -n 200
    tail -n 15 "$1"
}

sum_up() {
    local code=$? name names failed=()
    set +e
    mapfile -t names <"$STEPS/order"
    for name in "${names[@]}"; do
        has_passed "$name" || failed+=("$name")
    done
    for name in "${failed[@]}"; do
        printf '\n== Why %s failed (all of it is in %s)\n' "$name" "$STEPS/$name.log"
        causes_in "$STEPS/$name.log" | cut -c -600
    done
    printf '\n== Steps\n'
    for name in "${names[@]}"; do
        echo "$(<"$STEPS/$name.verdict")  $name"
    done
    for name in "${failed[@]}"; do
        echo "FAILED: $name"
        grep --text -E '^(FAILED|ERROR) tests/|^\s+[0-9]+ - .+ \([A-Za-z ]+\)$' "$STEPS/$name.log" | cut -c -300
    done
    exit $((code != 0 || ${#failed[@]} > 0))
}

set -o pipefail
if [[ -z ${STEPS:-} ]]; then
    export STEPS=$PWD/build/steps STEPS_BEGAN=$EPOCHSECONDS
    rm -rf "$STEPS"
    mkdir -p "$STEPS"
    touch "$STEPS/order"
    trap sum_up EXIT
fi
