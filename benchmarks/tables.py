"""CSV input and output that the benchmark scripts share."""

import csv
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

Row = dict[str, str]


def read_rows(path: Path) -> Iterator[Row]:
    """Yields the rows of the table at `path`."""
    with path.open(newline="") as file:
        yield from csv.DictReader(file)


def write_rows(path: Path, rows: Sequence[Mapping[str, object]]) -> None:
    """Writes `rows` to `path`, with the keys of the first as the header."""
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0] if rows else [], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
