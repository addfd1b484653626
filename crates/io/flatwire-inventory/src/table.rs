//! CSV tables as people save them, with columns found by name.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;

use csv::StringRecord;
use flatwire_text::find_line;
use unicode_normalization::UnicodeNormalization;

use crate::FileError;
use crate::number::{infer_decimal_mark, is_numeric_column, parse_number};
use crate::quoting::validate_quoting;

/// Largest file that is read: about 100 million rows of `messages.csv`.
pub const MAX_FILE_BYTES: u64 = 4 << 30;
/// The header must be among this many first rows.
const MAX_HEADER_ROW_COUNT: usize = 50;
/// Shorter column names, such as `state` or `x_km`, differ by one letter from unrelated ones.
const MIN_DISTINCTIVE_NAME_LENGTH: usize = 7;
/// From this length on, a name with a missing, an added or a transposed letter is still no unrelated one.
const MIN_SHORT_NAME_LENGTH: usize = 4;
const UNIT_SUFFIXES: [&str; 7] = ["_ms", "_us", "_s", "_bps", "_bytes", "_percent", "_messages"];
/// Columns, and what IEC 61850 or the gateway's file calls them.
const SYNONYMS: [(&str, &[&str]); 4] = [
    ("app_id", &["applicationid"]),
    ("control_block", &["gocbref", "gocb", "cbname"]),
    ("source_interface", &["interface"]),
    ("destination_interface", &["interface"]),
];
const DELIMITERS: [u8; 4] = *b",;\t|";

/// Reads a text file in Unicode normal form C, so that equal names compare equal.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let text = flatwire_text::read_text(path, MAX_FILE_BYTES)?;
    Ok(if text.is_ascii() { text } else { text.nfc().collect() })
}

/// Returns the one-based line of the row at `offset`, which may point at preceding line ends.
fn find_row_line(text: &str, offset: usize) -> u64 {
    find_line(text, text.len() - text[offset..].trim_start_matches(['\r', '\n']).len())
}

pub(crate) fn get_offset(record: &StringRecord) -> usize {
    record.position().map_or(0, |position| position.byte() as usize)
}

/// Converts a column name or keyword to snake case: `Latency (ms)` becomes `latency_ms`.
pub fn normalize_keyword(text: &str) -> String {
    let text: String = text.nfkc().collect();
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_").to_lowercase()
}

struct Table<'a> {
    path: &'a Path,
    text: &'a str,
    header: &'a StringRecord,
    columns: Vec<String>,
    decimal_mark: Option<char>,
    /// The optional columns that were requested, and that the header lacks.
    absent_columns: RefCell<BTreeSet<String>>,
}

impl<'a> Table<'a> {
    fn new(path: &'a Path, text: &'a str, header: &'a StringRecord) -> Self {
        let columns = header.iter().map(normalize_keyword).collect();
        Self { path, text, header, columns, decimal_mark: None, absent_columns: RefCell::default() }
    }
}

/// One data row of a table.
pub struct Row<'a> {
    table: &'a Table<'a>,
    record: &'a StringRecord,
}

impl Row<'_> {
    /// Creates an error that names this row's file and line.
    pub fn create_error(&self, cause: impl Display) -> FileError {
        let offset = get_offset(self.record);
        FileError::at_line(self.table.path, find_row_line(self.table.text, offset), cause)
    }

    /// Creates the error for a header that has `similar` and lacks `absent`.
    pub(crate) fn create_similar_column_error(&self, absent: &str, similar: &str) -> FileError {
        self.create_error(format!(
            "the header lacks column {absent} but has {similar}; rename that, or add an empty {absent}"
        ))
    }

    pub(crate) fn get_offset(&self) -> usize {
        get_offset(self.record)
    }

    pub(crate) fn is_above_header(&self) -> bool {
        get_offset(self.record) < get_offset(self.table.header)
    }

    /// Returns the header row of this row's table.
    pub fn to_header(&self) -> Row<'_> {
        Row { table: self.table, record: self.table.header }
    }

    /// Returns the table's column names, in snake case.
    pub fn get_columns(&self) -> &[String] {
        &self.table.columns
    }

    /// Returns the trimmed field, unless it is empty or the table lacks `column`.
    pub fn get_optional_text(&self, column: &str) -> Option<&str> {
        let index = self.table.columns.iter().position(|name| name == column);
        if index.is_none() && !self.table.absent_columns.borrow().contains(column) {
            self.table.absent_columns.borrow_mut().insert(column.to_owned());
        }
        self.record.get(index?).map(str::trim).filter(|field| !field.is_empty())
    }

    /// Returns the trimmed field, which must not be empty.
    pub fn get_text(&self, column: &str) -> Result<&str, FileError> {
        self.get_optional_text(column)
            .ok_or_else(|| self.create_error(format!("{column} is empty")))
    }

    /// Iterates over the `;`-separated items of a field.
    pub fn iter_items(&self, column: &str) -> impl Iterator<Item = &str> {
        let items = self.get_optional_text(column).unwrap_or_default().split([';', '\n', '\r']);
        items.map(str::trim).filter(|item| !item.is_empty())
    }

    /// Returns the field as a number within `range`.
    pub fn get_number(&self, column: &str, range: RangeInclusive<f64>) -> Result<f64, FileError> {
        let text = self.get_text(column)?;
        let value = parse_number(text, self.table.decimal_mark)
            .map_err(|cause| self.create_error(format!("{column} {text:?} {cause}")))?;
        if !range.contains(&value) {
            let (minimum, maximum) = range.into_inner();
            return Err(self.create_error(format!(
                "{column} {text} is outside the range {minimum} to {maximum}"
            )));
        }
        Ok(value)
    }

    /// Like [`Row::get_number`], but an empty field gives `None`.
    pub fn get_optional_number(
        &self,
        column: &str,
        range: RangeInclusive<f64>,
    ) -> Result<Option<f64>, FileError> {
        self.get_optional_text(column).map(|_| self.get_number(column, range)).transpose()
    }

    /// Parses the field of `column` as true or false. An empty field gives `None`.
    pub fn get_optional_boolean(&self, column: &str) -> Result<Option<bool>, FileError> {
        let parse_boolean = |text: &str| match text.to_lowercase().as_str() {
            "true" | "yes" | "1" => Ok(true),
            "false" | "no" | "0" => Ok(false),
            _ => Err(self.create_error(format!("{column} {text:?} is neither true nor false"))),
        };
        self.get_optional_text(column).map(parse_boolean).transpose()
    }

    /// Returns the field as an integer within `range`.
    pub fn get_integer(&self, column: &str, range: RangeInclusive<u64>) -> Result<u64, FileError> {
        let value = self.get_number(column, *range.start() as f64..=*range.end() as f64)?;
        if value.fract() != 0.0 {
            return Err(self.create_error(format!("{column} {value} is not an integer")));
        }
        Ok(value as u64)
    }

    /// Looks up `name` with `find`. `kind` is what the error calls an unknown name.
    pub fn resolve_name<T>(
        &self,
        kind: &str,
        name: &str,
        find: impl FnOnce(&str) -> Option<T>,
    ) -> Result<T, FileError> {
        find(name).ok_or_else(|| {
            self.create_error(format!("{kind} {name:?} is not defined (names are case-sensitive)"))
        })
    }
}

pub(crate) fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let records = builder.from_reader(text.as_bytes()).into_records();
    records.map(|record| record.expect("flexible parsing of valid UTF-8 in memory cannot fail"))
}

/// Finds the first row that has the most `required_columns`, as (delimiter, row index, fields).
pub(crate) fn find_header(
    text: &str,
    required_columns: &[&str],
) -> Option<(u8, usize, StringRecord)> {
    let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
        let records = iter_records(text, delimiter).take(MAX_HEADER_ROW_COUNT);
        records.enumerate().map(move |(index, record)| (delimiter, index, record))
    });
    candidates.min_by_key(|(_, _, record)| {
        let is_missing =
            |column: &&&str| !record.iter().any(|field| normalize_keyword(field) == **column);
        required_columns.iter().filter(is_missing).count()
    })
}

/// Fails unless the table at `path` has `required_columns`.
pub fn check_columns(path: &Path, required_columns: &[&str]) -> Result<(), FileError> {
    let text = read_text(path)?;
    let (.., header) = find_header(&text, required_columns).unwrap_or_default();
    let table = Table::new(path, &text, &header);
    validate_header(&Row { table: &table, record: &header }, required_columns)
}

/// Reads the table at `path` and converts each data row with `parse_row`.
pub fn read_table<T>(
    path: &Path,
    required_columns: &[&str],
    parse_row: impl FnMut(&Row<'_>) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    parse_table(path, &read_text(path)?, required_columns, parse_row)
}

/// Like [`read_table`], for `text` in memory. `path` appears only in errors.
pub fn parse_table<T>(
    path: &Path,
    text: &str,
    required_columns: &[&str],
    mut parse_row: impl FnMut(&Row<'_>) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    let (delimiter, header_index, header) = find_header(text, required_columns).unwrap_or_default();
    let mut table = Table::new(path, text, &header);
    table.decimal_mark = scan_records(&table, delimiter, header_index, required_columns)?;
    validate_header(&Row { table: &table, record: &header }, required_columns)?;

    let is_blank = |field: &str| field.trim().is_empty();
    // A sort can move the header below data rows, which must not be skipped like titles.
    for record in iter_records(text, delimiter).take(header_index) {
        let row = Row { table: &table, record: &record };
        if record.iter().filter(|field| !is_blank(field)).count() > 1 && parse_row(&row).is_ok() {
            return Err(row.create_error(
                "the row is above the header but reads as data; move the header to the first line",
            ));
        }
    }
    let rows = iter_records(text, delimiter)
        .skip(header_index + 1)
        .filter(|record| !record.iter().all(is_blank) && *record != header)
        .map(|record| {
            let row = Row { table: &table, record: &record };
            if !record.iter().skip(header.len()).all(is_blank) {
                return Err(row.create_error(format!(
                    "the row has {} fields and the header {}; quote a field that contains {:?}",
                    record.len(),
                    header.len(),
                    char::from(delimiter)
                )));
            }
            parse_row(&row)
        })
        .collect::<Result<_, _>>()?;
    check_spelling(&Row { table: &table, record: &header })?;
    Ok(rows)
}

/// Other columns are ignored, so a misspelled optional one would give every row its default.
fn check_spelling(header: &Row<'_>) -> Result<(), FileError> {
    for absent in header.table.absent_columns.borrow().iter() {
        let mut columns = header.get_columns().iter();
        if let Some(column) = columns.find(|column| is_similar_name(column, absent)) {
            return Err(header.create_similar_column_error(absent, column));
        }
    }
    Ok(())
}

/// Returns `name` without the breaks between its words, which `APPID` and `DeadlineMs` lack.
fn join_words(name: &str) -> String {
    name.replace('_', "")
}

fn strip_unit(name: &str) -> &str {
    UNIT_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(name)
}

/// Returns whether `column` looks like another spelling of `expected`.
fn is_similar_name(column: &str, expected: &str) -> bool {
    let (letters, expected_letters) = (join_words(column), join_words(expected));
    let is_other_end = expected.get(1..2) == Some("_") && column.get(1..) == expected.get(1..);
    let is_substitution = strsim::hamming(&letters, &expected_letters) == Ok(1);
    let min_length =
        if is_substitution { MIN_DISTINCTIVE_NAME_LENGTH } else { MIN_SHORT_NAME_LENGTH };
    let stem = strip_unit(expected);
    letters == expected_letters
        || strsim::osa_distance(&letters, &expected_letters) == 1
            && expected.len() >= min_length
            && !is_other_end
        || stem.len() >= MIN_SHORT_NAME_LENGTH && join_words(strip_unit(column)) == join_words(stem)
        || SYNONYMS.iter().any(|(name, others)| *name == expected && others.contains(&&*letters))
}

/// Validates the quoting of the header and the rows, and returns the table's decimal mark. There is
/// none if the numeric columns use both marks.
fn scan_records(
    table: &Table<'_>,
    delimiter: u8,
    header_index: usize,
    required_columns: &[&str],
) -> Result<Option<char>, FileError> {
    // A row may end after its last required field.
    let last_index = table.columns.iter().rposition(|name| required_columns.contains(&&**name));
    let min_field_count = last_index.map_or(table.columns.len(), |index| index + 1);
    let is_numeric: Vec<_> = table.columns.iter().map(|column| is_numeric_column(column)).collect();
    let mut decimal_marks = BTreeSet::new();
    let mut records = iter_records(table.text, delimiter).skip(header_index).peekable();
    while let Some(record) = records.next() {
        let source =
            &table.text[get_offset(&record)..records.peek().map_or(table.text.len(), get_offset)];
        validate_quoting(&record, source, delimiter.into(), min_field_count, table.columns.len())
            .map_err(|cause| Row { table, record: &record }.create_error(cause))?;
        let numbers = record.iter().zip(&is_numeric).filter(|(_, is_numeric)| **is_numeric);
        decimal_marks.extend(numbers.filter_map(|(field, _)| infer_decimal_mark(field.trim())));
    }
    Ok(match decimal_marks.len() {
        0 => (delimiter == b',').then_some('.'),
        1 => decimal_marks.pop_first(),
        _ => None,
    })
}

fn validate_header(header: &Row<'_>, required_columns: &[&str]) -> Result<(), FileError> {
    let (columns, mut joined_names) = (header.get_columns(), BTreeSet::new());
    for column in columns {
        if !joined_names.insert(join_words(column)) && !column.is_empty() {
            return Err(header.create_error(format!("the header has column {column} twice")));
        }
    }
    match required_columns.iter().find(|column| !columns.iter().any(|name| name == *column)) {
        Some(column) => Err(header.create_error(format!(
            "the header lacks column {column}; required columns: {}",
            required_columns.join(", ")
        ))),
        None => Ok(()),
    }
}

/// Writes a table. An empty `header` is omitted.
pub fn write_table<R: serde::Serialize>(
    path: &Path,
    header: &[&str],
    rows: impl IntoIterator<Item = R>,
) -> Result<(), FileError> {
    let write_rows = || -> csv::Result<()> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
        if !header.is_empty() {
            writer.write_record(header)?;
        }
        rows.into_iter().try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    };
    write_rows().map_err(|error| FileError::new(path, error))
}
