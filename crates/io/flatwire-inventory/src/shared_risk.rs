//! The `shared_risk_group` column of `links.csv`. No table defines the groups, so a misread name
//! would hide a shared risk without any error.

use std::collections::HashMap;

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::FileError;
use crate::table::Row;

const COLUMN: &str = "shared_risk_group";
/// Parts of a column name that suggest that it was meant as [`COLUMN`].
const SIMILAR_WORDS: [&str; 7] = ["shared", "risk", "group", "srg", "srlg", "conduit", "duct"];

/// The groups of the rows read so far. The keys are in lower case, with single spaces.
#[derive(Default)]
pub(crate) struct GroupNames {
    first_spellings: HashMap<String, String>,
    /// For each word of a name that has several, that name.
    names_by_word: HashMap<String, String>,
}

impl GroupNames {
    /// Returns the groups of `row`, each in its first spelling. A comma within one name yields two
    /// groups, which can only overstate the shared risk.
    pub(crate) fn read_field(&mut self, row: &Row<'_>) -> Result<Vec<String>, FileError> {
        check_header(&row.to_header())?;
        let names = row.iter_items(COLUMN).flat_map(|item| item.split([',', '|'])).map(str::trim);
        let groups = names.filter(|name| !name.is_empty()).map(|name| self.insert_name(name));
        groups.collect::<Result<_, _>>().map_err(|cause| row.create_error(cause))
    }

    /// Refuses a name that may be a list with another separator, such as `duct-1 / duct-2` beside `duct-1`.
    fn insert_name(&mut self, name: &str) -> Result<String, String> {
        let key = normalize_group_name(name);
        // A typographic dash or an invisible character would split one group in two.
        let is_valid = |character: char| {
            character.is_alphanumeric()
                || is_visible_mark(character)
                || character.is_ascii_punctuation()
                || character == ' '
        };
        if let Some(character) = key.chars().find(|&character| !is_valid(character)) {
            return Err(format!(
                "{COLUMN} {name:?} contains U+{:04X}; use only letters, digits, spaces and ASCII punctuation",
                u32::from(character)
            ));
        }
        // A lone dash commonly means no group.
        let is_symbol = !key.contains(char::is_alphanumeric) && key.contains(['"', '\'', '`', '^']);
        if is_symbol || key == "ditto" {
            return Err(format!("{COLUMN} {name:?} is a ditto mark; repeat the group's name"));
        }
        let describe_ambiguity = |list: &str, group: &str| {
            format!(
                "{COLUMN} {list:?} contains the group {group:?}; separate groups with ';', or rename one"
            )
        };
        if let Some(list) = self.names_by_word.get(&key) {
            return Err(describe_ambiguity(list, name));
        }
        let words =
            key.split(['/', '+', '&']).chain(key.split([' ', '/', '+', '&'])).map(str::trim);
        for word in words.filter(|word| *word != key) {
            if let Some(group) = self.first_spellings.get(word) {
                return Err(describe_ambiguity(name, group));
            }
            self.names_by_word.insert(word.to_owned(), name.to_owned());
        }
        Ok(self.first_spellings.entry(key).or_insert_with(|| name.to_owned()).clone())
    }
}

/// Excludes the marks that Unicode lists as default-ignorable, such as variation selectors.
fn is_visible_mark(character: char) -> bool {
    let is_ignorable = matches!(u32::from(character), 0x34f | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0xfe00..=0xfe0f | 0xe0100..=0xe01ef);
    is_combining_mark(character) && !is_ignorable
}

/// Returns `name` in the form in which shared-risk groups are compared.
pub fn normalize_group_name(name: &str) -> String {
    let name = String::from_iter(name.nfkc());
    Vec::from_iter(name.split_whitespace()).join(" ").to_lowercase()
}

/// The column is optional, and other columns are ignored, so a misnamed or second one would hide groups.
fn check_header(header: &Row<'_>) -> Result<(), FileError> {
    let columns = header.get_columns();
    let is_similar = |column: &&String| {
        column.split('_').any(|word| SIMILAR_WORDS.iter().any(|similar| word.starts_with(similar)))
    };
    let is_second_column = |column: &&String| {
        let stem = column.trim_end_matches(|character| matches!(character, '0'..='9' | '_'));
        let is_numbered = stem != *column && SIMILAR_WORDS.iter().any(|word| stem.ends_with(word));
        let names_groups =
            ["shared_risk", "risk_group", "srg", "srlg"].iter().any(|part| column.contains(part));
        *column != COLUMN && (names_groups || is_numbered && is_similar(column))
    };
    match columns.iter().find(is_similar) {
        Some(column) if !columns.iter().any(|column| column == COLUMN) => {
            Err(header.create_similar_column_error(COLUMN, column))
        }
        _ => columns.iter().find(is_second_column).map_or(Ok(()), |column| {
            Err(header.create_error(format!(
                "column {column} is not read; list all groups in {COLUMN}, separated by ';', or rename it"
            )))
        }),
    }
}
