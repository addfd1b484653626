# Definitions that the benchmark scripts share.

flatwire=${FLATWIRE:-$(dirname "$0")/../target/release/flatwire}

# Applies the awk program $2 to the rows of the table $1.
edit_rows() {
    awk -F, -v OFS=, -v CONVFMT=%.9f "NR > 1 { $2 } 1" "$1" >"$1.new"
    mv "$1.new" "$1"
}

fit_scenario() {
    "$(dirname "$0")/fit_scenario.py" --flatwire "$flatwire" "$@"
}
