//! The tables of the configuration files, from the doc comments of the structures that parse them.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;

use quote::ToTokens;
use syn::{Attribute, Expr, ExprLit, Field, Item, ItemStruct, Lit};

use crate::{check_section, get_repository_path};

const SOURCE_DIRECTORIES: [&str; 2] =
    ["crates/io/flatwire-config/src", "crates/daemons/flatwire-gateway/src/config"];

fn read_structures() -> BTreeMap<String, ItemStruct> {
    let entries = SOURCE_DIRECTORIES
        .iter()
        .flat_map(|directory| fs::read_dir(get_repository_path(directory)).unwrap());
    let paths = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension() == Some("rs".as_ref()));
    paths
        .flat_map(|path| syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items)
        .filter_map(|item| match item {
            Item::Struct(item) if has_serde_option(&item.attrs, "deny_unknown_fields") => {
                Some((item.ident.to_string(), item))
            }
            _ => None,
        })
        .collect()
}

fn list_identifiers(tokens: &impl ToTokens) -> Vec<String> {
    let text = tokens.to_token_stream().to_string();
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .map(String::from)
        .collect()
}

fn has_serde_option(attributes: &[Attribute], option: &str) -> bool {
    let attributes = attributes.iter().filter(|attribute| attribute.path().is_ident("serde"));
    attributes.flat_map(list_identifiers).any(|identifier| identifier == option)
}

/// Returns the first paragraph of the doc comment of `field`.
fn get_description(field: &Field) -> String {
    let lines = field.attrs.iter().filter_map(|attribute| {
        match &attribute.meta.require_name_value().ok()?.value {
            Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value().trim().to_owned()),
            _ => None,
        }
    });
    Vec::from_iter(lines.take_while(|line| !line.is_empty())).join(" ")
}

/// Writes a row for each key of `structure`. A nested table's keys follow its first occurrence,
/// which removes it from `unlisted`.
fn write_rows(
    table: &mut String,
    prefix: &str,
    structure: &ItemStruct,
    unlisted: &mut BTreeMap<String, ItemStruct>,
) {
    for field in structure.fields.iter().filter(|field| !has_serde_option(&field.attrs, "skip")) {
        let name = field.ident.as_ref().unwrap().to_string();
        let key = format!("{prefix}{}", name.trim_start_matches('_'));
        let (type_names, description) = (list_identifiers(&field.ty), get_description(field));
        assert!(!description.is_empty(), "{}::{name} has no doc comment", structure.ident);
        let is_optional = type_names[0] == "Option"
            || has_serde_option(&field.attrs, "default")
            || has_serde_option(&structure.attrs, "default");
        let emphasis = if is_optional { "*" } else { "" };
        writeln!(table, "| {emphasis}`{key}`{emphasis} | {description} |").unwrap();
        if let Some(nested) = type_names.iter().find_map(|name| unlisted.remove(name)) {
            write_rows(table, &format!("{key}."), &nested, unlisted);
        }
    }
}

#[test]
fn configuration_reference_is_current() {
    let mut unlisted = read_structures();
    for name in ["RelayConfig", "PlannerConfig", "ConfigFile"] {
        let mut table = String::from("| Key | Meaning |\n|---|---|\n");
        write_rows(&mut table, "", &unlisted.remove(name).unwrap(), &mut unlisted);
        check_section("configuration.md", name, &table);
    }
}
