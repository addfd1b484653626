//! The parts of SCL files (IEC 61850-6) that describe GOOSE publishers and subscribers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use flatwire_inventory::FileError;
use flatwire_text::find_line;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

const SCL_NAMESPACE: &str = "http://www.iec.ch/61850/2003/SCL";
/// SCL nests about 10 elements deep.
const MAX_DEPTH: usize = 256;

/// The IED, the `inst` of its logical device, and the name of a control block or data set.
pub(super) type BlockKey = [String; 3];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Location {
    path: Arc<Path>,
    line: u64,
}

impl Location {
    pub(super) fn format_cause(&self, cause: impl std::fmt::Display) -> String {
        FileError::at_line(&self.path, self.line, cause).to_string()
    }
}

/// The attributes of an element. An empty one counts as absent.
#[derive(Clone, Debug, Default)]
pub(super) struct Attributes(BTreeMap<String, String>);

impl Attributes {
    pub(super) fn get_text(&self, name: &str) -> &str {
        self.0.get(name).map_or("", |value| value.trim())
    }
}

/// A `GSEControl` of type GOOSE.
#[derive(Default)]
pub(super) struct ControlBlock {
    /// Each `gocbRef` that a file gives it, of which there is at least one.
    pub references: BTreeMap<String, Location>,
    pub data_sets: BTreeSet<String>,
}

/// The texts of a `GSE` element.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockAddress {
    pub mac_address: String,
    pub app_id: String,
    pub min_time_ms: String,
    pub max_time_ms: String,
}

/// The content of several files, which may describe the same IEDs.
#[derive(Default)]
pub(super) struct Substations {
    /// The names of the `IED` elements.
    pub ieds: BTreeSet<String>,
    pub blocks: BTreeMap<BlockKey, ControlBlock>,
    /// The control blocks for reports and sampled values.
    pub other_blocks: BTreeSet<BlockKey>,
    pub addresses: HashMap<BlockKey, Vec<(BlockAddress, Location)>>,
    /// The `FCDA` elements of each data set.
    pub data_sets: HashMap<BlockKey, Vec<Attributes>>,
    /// The `IEDName` elements of the control blocks.
    pub listed_subscribers: Vec<(BlockKey, String, Location)>,
    /// The bound `ExtRef` elements, with the IED that contains each.
    pub inputs: Vec<(String, Attributes, Location)>,
}

struct Element {
    /// Without the prefix of SCL's namespace.
    name: String,
    attributes: Attributes,
    text: String,
    location: Location,
    address: BlockAddress,
}

impl Substations {
    /// Adds the file `text`. `path` appears only in messages. An element is SCL if it has
    /// SCL's namespace or the root's. Vendors' tools leave prefixes undeclared, and then the prefix is compared.
    pub(super) fn add_document(&mut self, path: &Path, text: &str) -> Result<(), FileError> {
        let (mut reader, shared_path) = (NsReader::from_str(text), Arc::<Path>::from(path));
        reader.config_mut().expand_empty_elements = true;
        let create_error = |offset: u64, cause: &dyn std::fmt::Display| {
            FileError::at_line(path, find_line(text, offset as usize), cause)
        };
        let (mut stack, mut root_namespace) = (Vec::<Element>::new(), None);
        let (mut line, mut line_offset) = (1, 0);
        loop {
            let offset = reader.buffer_position();
            let event = reader.read_event();
            match event.map_err(|error| create_error(reader.error_position(), &error))? {
                Event::Start(start) => {
                    let (namespace, name) = reader.resolver().resolve_element(start.name());
                    let name = name.as_ref();
                    let namespace = match namespace {
                        ResolveResult::Bound(uri) => uri.as_ref().to_owned(),
                        ResolveResult::Unknown(prefix) => prefix,
                        ResolveResult::Unbound => SCL_NAMESPACE.to_owned(),
                    };
                    if stack.is_empty()
                        && (name != "SCL" || root_namespace.replace(namespace.clone()).is_some())
                    {
                        return Err(create_error(
                            offset,
                            &"the file must have one root element, SCL",
                        ));
                    }
                    if stack.len() == MAX_DEPTH {
                        let cause = format!("the elements exceed the limit of {MAX_DEPTH} levels");
                        return Err(create_error(offset, &cause));
                    }
                    if namespace != SCL_NAMESPACE && Some(namespace) != root_namespace
                        || ["Private", "DataTypeTemplates", "DOI"].contains(&name)
                    {
                        let result = reader.read_to_end(start.name());
                        result.map_err(|error| create_error(reader.error_position(), &error))?;
                        continue;
                    }
                    let skipped_text = text.get(line_offset..offset as usize).unwrap_or_default();
                    (line, line_offset) =
                        (line + find_line(skipped_text, usize::MAX) - 1, offset as usize);
                    stack.push(Element {
                        name: name.to_owned(),
                        attributes: parse_attributes(&start)
                            .map_err(|error| create_error(offset, &error))?,
                        text: String::new(),
                        location: Location { path: shared_path.clone(), line },
                        address: BlockAddress::default(),
                    });
                }
                Event::Text(content) => append_text(&mut stack, &content),
                Event::CData(content) => append_text(&mut stack, &content),
                Event::GeneralRef(reference) => {
                    let character = reference.resolve_char_ref().ok().flatten();
                    append_text(
                        &mut stack,
                        &character.map_or(format!("&{};", &*reference), String::from),
                    );
                }
                Event::End(_) => {
                    if let Some(element) = stack.pop() {
                        self.add_element(element, &mut stack);
                    }
                }
                Event::Eof if root_namespace.is_none() => {
                    return Err(create_error(0, &"the file has no SCL element"));
                }
                Event::Eof => {
                    let Some(Element { name, .. }) = stack.last() else { return Ok(()) };
                    return Err(create_error(
                        offset,
                        &format!("the file ends inside element {name}"),
                    ));
                }
                _ => {}
            }
        }
    }

    /// Takes a complete `element`, which is inside `ancestors`.
    fn add_element(&mut self, element: Element, ancestors: &mut [Element]) {
        let Element { name, attributes, text, location, address } = element;
        if let Some(parent) = ancestors.iter_mut().rfind(|parent| parent.name == "GSE") {
            let field = match (name.as_str(), attributes.get_text("type")) {
                ("P", "MAC-Address") => &mut parent.address.mac_address,
                ("P", "APPID") => &mut parent.address.app_id,
                ("MinTime", _) => &mut parent.address.min_time_ms,
                ("MaxTime", _) => &mut parent.address.max_time_ms,
                _ => return,
            };
            *field = text.trim().to_owned();
            // The schema fixes the unit as milliseconds, so another one makes the time unreadable.
            if name != "P" && !["", "m"].contains(&attributes.get_text("multiplier")) {
                *field += &format!(" with multiplier {}", attributes.get_text("multiplier"));
            }
            return;
        }
        let get_attribute = |element: &str, attribute: &str| {
            let ancestor = ancestors.iter().rfind(|ancestor| ancestor.name == element);
            ancestor.map_or("", |ancestor| ancestor.attributes.get_text(attribute)).to_owned()
        };
        let create_key =
            |name: String| [get_attribute("IED", "name"), get_attribute("LDevice", "inst"), name];
        let get_own = |attribute| attributes.get_text(attribute).to_owned();
        match (name.as_str(), ancestors.last().map_or("", |parent| &parent.name)) {
            ("GSE", "ConnectedAP") => {
                let key =
                    [get_attribute("ConnectedAP", "iedName"), get_own("ldInst"), get_own("cbName")];
                self.addresses.entry(key).or_default().push((address, location));
            }
            ("GSEControl", "LN0")
                if ["", "GOOSE"].contains(&&*attributes.get_text("type").to_uppercase()) =>
            {
                let key = create_key(get_own("name"));
                let device_name =
                    Some(get_attribute("LDevice", "ldName")).filter(|name| !name.is_empty());
                let device_name = device_name.unwrap_or_else(|| key[..2].concat());
                let reference = format!("{device_name}/LLN0$GO${}", key[2]);
                let block = self.blocks.entry(key).or_default();
                block.references.entry(reference).or_insert(location);
                block.data_sets.insert(get_own("datSet"));
            }
            ("GSEControl" | "ReportControl" | "SampledValueControl", _) => {
                self.other_blocks.insert(create_key(get_own("name")));
            }
            ("IED", "SCL") => _ = self.ieds.insert(get_own("name")),
            ("IEDName", "GSEControl") => {
                let key = create_key(get_attribute("GSEControl", "name"));
                self.listed_subscribers.push((key, text.trim().to_owned(), location));
            }
            ("FCDA", "DataSet") if ancestors.iter().any(|ancestor| ancestor.name == "LN0") => {
                let key = create_key(get_attribute("DataSet", "name"));
                self.data_sets.entry(key).or_default().push(attributes);
            }
            ("ExtRef", "Inputs") if !attributes.get_text("iedName").is_empty() => {
                self.inputs.push((get_attribute("IED", "name"), attributes, location));
            }
            _ => {}
        }
    }
}

fn append_text(stack: &mut [Element], text: &str) {
    if let Some(element) = stack.last_mut().filter(|_| !text.trim().is_empty()) {
        element.text += text;
    }
}

fn parse_attributes(start: &BytesStart<'_>) -> quick_xml::Result<Attributes> {
    let attributes = start.attributes().map(|attribute| {
        let attribute = attribute?;
        let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
        Ok((attribute.key.as_ref().to_owned(), value.into_owned()))
    });
    attributes.collect::<quick_xml::Result<_>>().map(Attributes)
}

/// The fuzz target: no text causes a panic.
#[cfg(any(test, fuzzing))]
pub fn fuzz_scl_document(text: &str) {
    let mut substations = Substations::default();
    if substations.add_document(Path::new("fuzz.scd"), text).is_ok() {
        let gateways = ["A", "B"].map(|name| (name.to_owned(), name.to_owned()));
        super::subscriptions::resolve_subscriptions(&substations, &gateways.into());
    }
}
