//! Changes some rows of a table, and keeps its delimiter, titles, headings and all other fields.

use std::collections::BTreeMap;
use std::path::Path;

use csv::StringRecord;

use crate::FileError;
use crate::table::{
    Row, find_header, get_offset, iter_records, normalize_keyword, parse_table, read_text,
};

/// New values, by column.
pub type Fields = Vec<(&'static str, String)>;

/// What becomes of a data row.
pub enum RowEdit {
    /// Sets these fields, which may be none.
    Set(Fields),
    /// Deletes the row.
    Remove,
}

/// A table whose existing rows have been edited in memory.
pub struct TableEditor {
    delimiter: u8,
    titles: Vec<StringRecord>,
    header: Vec<String>,
    rows: Vec<Vec<String>>,
}

impl TableEditor {
    /// Reads the table at `path`, or starts an empty one, and applies `edit_row` to each data row. It appends
    /// those of `added_columns` that the header lacks; only those and `required_columns` can be set.
    pub fn read(
        path: &Path,
        required_columns: &[&str],
        added_columns: &[&str],
        mut edit_row: impl FnMut(&Row<'_>) -> Result<RowEdit, FileError>,
    ) -> Result<Self, FileError> {
        let text = if path.exists() { read_text(path)? } else { required_columns.join(",") };
        let edits = parse_table(path, &text, required_columns, |row| {
            Ok((row.get_offset(), edit_row(row)?))
        })?;
        let mut edits = BTreeMap::from_iter(edits);
        let (delimiter, header_index, header) =
            find_header(&text, required_columns).unwrap_or_default();
        let mut records = iter_records(&text, delimiter);
        let titles = records.by_ref().take(header_index).collect();
        let to_fields = |record: &StringRecord| Vec::from_iter(record.iter().map(str::to_owned));
        let mut editor = Self { delimiter, titles, header: to_fields(&header), rows: Vec::new() };
        for column in added_columns {
            if editor.find_column(column).is_none() {
                editor.header.push((*column).to_owned());
            }
        }
        for record in records.filter(|record| *record != header) {
            match edits.remove(&get_offset(&record)) {
                Some(RowEdit::Set(fields)) => editor.push_row(to_fields(&record), fields),
                Some(RowEdit::Remove) => {}
                None => editor.rows.push(to_fields(&record)),
            }
        }
        Ok(editor)
    }

    /// Appends a row that has only `fields`.
    pub fn append_row(&mut self, fields: Fields) {
        self.push_row(Vec::new(), fields);
    }

    /// Replaces the file at `path`.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let temporary_path = path.with_extension("csv.new");
        let write_records = || -> csv::Result<()> {
            let mut builder = csv::WriterBuilder::new();
            let mut writer =
                builder.delimiter(self.delimiter).flexible(true).from_path(&temporary_path)?;
            self.titles.iter().try_for_each(|title| writer.write_record(title))?;
            [&self.header]
                .into_iter()
                .chain(&self.rows)
                .try_for_each(|row| writer.write_record(row))?;
            writer.flush()?;
            Ok(std::fs::rename(&temporary_path, path)?)
        };
        write_records().map_err(|error| FileError::new(path, error))
    }

    fn find_column(&self, column: &str) -> Option<usize> {
        self.header.iter().position(|heading| normalize_keyword(heading) == column)
    }

    fn push_row(&mut self, mut row: Vec<String>, fields: Fields) {
        row.resize(self.header.len(), String::new());
        for (column, value) in fields {
            row[self.find_column(column).expect("the column is required or added")] = value;
        }
        self.rows.push(row);
    }
}
