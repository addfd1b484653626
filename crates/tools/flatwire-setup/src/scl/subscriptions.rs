//! Finds the control block of each subscription, or the reason why the files do not state it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use macaddr::MacAddr6;

use super::document::{Attributes, BlockAddress, BlockKey, Location, Substations};

/// A control block that has subscribers at other sites.
pub(super) struct ImportedService {
    pub name: String,
    pub source: String,
    pub destinations: BTreeSet<String>,
    /// The error is the message for a block that only a row of the operator's own can carry.
    pub selection: Result<BlockSelection, String>,
}

/// What the files state about the frames of a control block.
pub(super) struct BlockSelection {
    pub group: MacAddr6,
    pub app_id: u16,
    pub reference: String,
    pub min_time_ms: Option<f64>,
    pub max_time_ms: Option<f64>,
}

struct Resolver<'a> {
    substations: &'a Substations,
    gateways: &'a HashMap<String, String>,
    /// The gateways of each control block's subscribers at other sites.
    destinations: BTreeMap<&'a BlockKey, BTreeSet<String>>,
    /// The first location of each cause.
    unresolved: HashMap<String, &'a Location>,
}

/// Returns the services, and a message for each subscription that may cross sites but has none.
/// `gateways` has the endpoint at the site of each IED.
pub(super) fn resolve_subscriptions(
    substations: &Substations,
    gateways: &HashMap<String, String>,
) -> (Vec<ImportedService>, Vec<String>) {
    let mut resolver = Resolver {
        substations,
        gateways,
        destinations: BTreeMap::new(),
        unresolved: HashMap::new(),
    };
    for (key, subscriber, location) in &substations.listed_subscribers {
        if substations.blocks.contains_key(key)
            && let Some(gateway) = resolver.find_remote_gateway(&key[0], subscriber, location)
        {
            resolver.destinations.entry(key).or_default().insert(gateway.clone());
        }
    }
    // An input that names its control block can settle one that names only data.
    for names_block in [true, false] {
        let inputs = substations.inputs.iter();
        for (subscriber, input, location) in
            inputs.filter(|(_, input, _)| input.get_text("srcCBName").is_empty() != names_block)
        {
            resolver.resolve_input(subscriber, input, location);
        }
    }
    let services = resolver.destinations.into_iter().map(|(key, destinations)| {
        let selection = resolve_selection(substations, key).map_err(|(location, cause)| {
            location.format_cause(format!("control block {} {cause}", key.join("/")))
        });
        ImportedService {
            name: key.join("."),
            source: gateways[&key[0]].clone(),
            destinations,
            selection,
        }
    });
    let unresolved =
        BTreeSet::from_iter(resolver.unresolved.into_iter().map(|(cause, at)| (at, cause)));
    (
        services.collect(),
        unresolved.into_iter().map(|(location, cause)| location.format_cause(cause)).collect(),
    )
}

impl<'a> Resolver<'a> {
    fn report_cause(&mut self, location: &'a Location, cause: String) {
        self.unresolved.entry(cause).or_insert(location);
    }

    /// Returns the gateway of `subscriber`, if that is known to differ from the gateway of `publisher`.
    fn find_remote_gateway(
        &mut self,
        publisher: &str,
        subscriber: &str,
        location: &'a Location,
    ) -> Option<&'a String> {
        // `@` stands for the IED itself.
        if publisher == subscriber || [publisher, subscriber].contains(&"@") {
            return None;
        }
        let [source, destination] = [publisher, subscriber].map(|ied| {
            let gateway = self.gateways.get(ied);
            if gateway.is_none() {
                self.report_cause(location, format!("IED {ied:?} has no row in ieds.csv"));
            }
            gateway
        });
        destination.filter(|_| source.is_some() && source != destination)
    }

    fn resolve_input(&mut self, subscriber: &str, input: &Attributes, location: &'a Location) {
        let (publisher, block_name) = (input.get_text("iedName"), input.get_text("srcCBName"));
        let device = Some(input.get_text("srcLDInst")).filter(|inst| !inst.is_empty());
        let key =
            [publisher, device.unwrap_or(input.get_text("ldInst")), block_name].map(str::to_owned);
        let (substations, service_type) =
            (self.substations, input.get_text("serviceType").to_uppercase());
        let is_other_block =
            substations.other_blocks.contains(&key) && !substations.blocks.contains_key(&key);
        if service_type != "GOOSE" && (!service_type.is_empty() || is_other_block) {
            return;
        }
        let Some(gateway) = self.find_remote_gateway(publisher, subscriber, location) else {
            return;
        };
        let candidates = match block_name {
            "" => list_blocks_with_data(substations, input),
            _ => Vec::from_iter(substations.blocks.get_key_value(&key).map(|(key, _)| key)),
        };
        let is_carried =
            |key| self.destinations.get(key).is_some_and(|names| names.contains(gateway));
        let cause = match candidates[..] {
            [key] => return self.destinations.entry(key).or_default().extend([gateway.clone()]),
            [] if block_name.is_empty() => {
                format!("{}, which no GOOSE control block publishes", format_data(input))
            }
            [] => format!("GOOSE control block {}, which no file defines", key.join("/")),
            _ if candidates.iter().all(is_carried) => return,
            _ => {
                let names = Vec::from_iter(candidates.iter().map(|key| key[1..].join("/")));
                format!(
                    "{}, which each of {} publishes; state srcCBName",
                    format_data(input),
                    names.join(", ")
                )
            }
        };
        self.report_cause(location, format!("IED {subscriber:?} subscribes to {cause}"));
    }
}

fn format_data(input: &Attributes) -> String {
    let [ied, device, prefix, class, instance, object] =
        ["iedName", "ldInst", "prefix", "lnClass", "lnInst", "doName"]
            .map(|name| input.get_text(name));
    format!("{ied}/{device}/{prefix}{class}{instance}.{object}")
}

/// Lists the control blocks whose data set has a part of the data that `input` names.
fn list_blocks_with_data<'a>(
    substations: &'a Substations,
    input: &Attributes,
) -> Vec<&'a BlockKey> {
    let list_path = |element: &Attributes| {
        let names = ["doName", "daName"].map(|name| element.get_text(name));
        Vec::from_iter(names.iter().flat_map(|name| name.split_terminator('.')).map(str::to_owned))
    };
    let is_member = |member: &Attributes| {
        ["ldInst", "prefix", "lnClass", "lnInst"]
            .iter()
            .all(|name| member.get_text(name) == input.get_text(name))
            && std::iter::zip(list_path(member), list_path(input))
                .all(|(first, second)| first == second)
    };
    let publisher = input.get_text("iedName");
    let blocks = substations.blocks.range([publisher, "", ""].map(str::to_owned)..);
    let blocks =
        blocks.take_while(|([ied, ..], _)| ied == publisher).filter(|([ied, device, _], block)| {
            let keys = block.data_sets.iter().map(|name| [ied, device, name].map(String::clone));
            keys.filter_map(|key| substations.data_sets.get(&key)).flatten().any(is_member)
        });
    blocks.map(|(key, _)| key).collect()
}

/// Combines what each file states about the block `key`. Values are compared, not their spelling.
fn resolve_selection<'a>(
    substations: &'a Substations,
    key: &BlockKey,
) -> Result<BlockSelection, (&'a Location, String)> {
    let mut references = substations.blocks[key].references.iter();
    let (reference, block_location) = references.next().expect("a block has a reference");
    if let Some((other, location)) = references.next() {
        return Err((
            location,
            format!("is named both {reference} and {other}; give each file the same ldName"),
        ));
    }
    let mut combined: Option<BlockSelection> = None;
    for (address, location) in substations.addresses.get(key).into_iter().flatten() {
        let mut selection = parse_address(address, reference).map_err(|cause| (location, cause))?;
        if let Some(other) = combined {
            let times = [
                (&mut selection.min_time_ms, other.min_time_ms),
                (&mut selection.max_time_ms, other.max_time_ms),
            ];
            let has_equal_times = times.into_iter().all(|(time_ms, other_ms)| {
                other_ms.is_none_or(|other_ms| *time_ms.get_or_insert(other_ms) == other_ms)
            });
            if !has_equal_times
                || (selection.group, selection.app_id) != (other.group, other.app_id)
            {
                return Err((location, "has two GSE elements that differ".into()));
            }
        }
        combined = Some(selection);
    }
    combined
        .ok_or_else(|| (block_location, "has no GSE element in the Communication section".into()))
}

fn parse_address(address: &BlockAddress, reference: &str) -> Result<BlockSelection, String> {
    let BlockAddress { mac_address, app_id, min_time_ms, max_time_ms } = address;
    if mac_address.is_empty() {
        return Err("has no MAC-Address; if it is routable, add a multicast row with its name, IED.LDEVICE.BLOCK".into());
    }
    let create_error = |name: &str, text: &str, expected: &str| {
        format!("has {name} {text:?}, which is not {expected}")
    };
    let parse_time = |name, text: &str| {
        let time_ms = text.parse().ok().filter(|time_ms| (0.001..=1e6).contains(time_ms));
        (text.is_empty() || time_ms.is_some())
            .then_some(time_ms)
            .ok_or_else(|| create_error(name, text, "a positive number of milliseconds"))
    };
    Ok(BlockSelection {
        group: (mac_address.parse().ok().filter(MacAddr6::is_multicast))
            .ok_or_else(|| create_error("MAC-Address", mac_address, "a multicast address"))?,
        app_id: u16::from_str_radix(app_id, 16)
            .map_err(|_| create_error("APPID", app_id, "a hexadecimal number of 4 digits"))?,
        reference: reference.to_owned(),
        min_time_ms: parse_time("MinTime", min_time_ms)?,
        max_time_ms: parse_time("MaxTime", max_time_ms)?,
    })
}
