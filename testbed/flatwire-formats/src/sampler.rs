//! A deserializer that invents its input, and so creates values of any type.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

const ATTEMPT_COUNT: u64 = 4_000;

/// Returns values that together have every field and variant of `T`.
pub(crate) fn generate_samples<T: DeserializeOwned>() -> Vec<T> {
    let (mut samples, mut covered_paths) = (Vec::new(), BTreeSet::new());
    for seed in 0..ATTEMPT_COUNT {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut sampler = Sampler { rng, path: Vec::new(), visited_paths: BTreeSet::new() };
        if let Ok(value) = T::deserialize(&mut sampler)
            && !sampler.visited_paths.is_subset(&covered_paths)
        {
            covered_paths.append(&mut sampler.visited_paths);
            samples.push(value);
        }
    }
    assert!(!samples.is_empty(), "{} accepts no generated value", std::any::type_name::<T>());
    samples
}

struct Sampler {
    rng: ChaCha8Rng,
    /// The names of the types, variants and fields that lead to the current value.
    path: Vec<&'static str>,
    /// The last two names of each path so far.
    visited_paths: BTreeSet<Vec<&'static str>>,
}

impl Sampler {
    fn visit_child<T>(&mut self, name: &'static str, visit: impl FnOnce(&mut Self) -> T) -> T {
        self.path.push(name);
        self.visited_paths.insert(self.path.iter().rev().take(2).copied().collect());
        let value = visit(self);
        self.path.pop();
        value
    }
}

/// The elements of a sequence, map or tuple, or the `fields` of a struct.
struct Elements<'a> {
    sampler: &'a mut Sampler,
    indices: std::ops::Range<usize>,
    fields: &'static [&'static str],
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(index) = self.indices.next() else { return Ok(None) };
        let name = self.fields.get(index).copied().unwrap_or("element");
        self.sampler.visit_child(name, |sampler| seed.deserialize(sampler)).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

/// The variant with this index.
struct Variant<'a>(&'a mut Sampler, u32);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { sampler: self.0, indices: 0..fields.len(), fields })
    }
}

/// Defines methods that pass any value of a primitive type to the visitor.
macro_rules! generate_primitives {
    ($($method:ident $visit:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.rng.random())
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    generate_primitives! {
        deserialize_bool visit_bool deserialize_u8 visit_u8 deserialize_u16 visit_u16
        deserialize_u32 visit_u32 deserialize_u64 visit_u64 deserialize_i8 visit_i8
        deserialize_i16 visit_i16 deserialize_i32 visit_i32 deserialize_i64 visit_i64
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("postcard has no self-describing values"))
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_f64(visitor)
    }

    /// JSON holds these values exactly.
    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(f64::from(self.rng.random::<u8>()) / 4.0)
    }

    /// The name of the field selects a text that its parser accepts.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let byte: u8 = self.rng.random();
        visitor.visit_string(match self.path.last().copied().unwrap_or_default() {
            "time" | "since" | "until" => format!("2{byte:03}-01-02T03:04:05Z"),
            "PublicKey" | "digest" | "signer" => hex::encode([byte; 32]),
            "PreSharedKeyId" => hex::encode([byte; 8]),
            "signature" => hex::encode([byte; 64]),
            _ => hex::encode([byte]),
        })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bytes(&self.rng.random::<[u8; 2]>())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if !self.rng.random_ratio(3, 4) {
            return visitor.visit_none();
        }
        self.visit_child("Some", |_| ());
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_child(name, |sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = usize::from(self.rng.random_ratio(3, 4));
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { sampler: self, indices: 0..length, fields: &[] })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_child(name, |sampler| sampler.deserialize_tuple(length, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = usize::from(self.rng.random_ratio(3, 4));
        visitor.visit_map(Elements { sampler: self, indices: 0..length, fields: &[] })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_child(name, |sampler| Variant(sampler, 0).struct_variant(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.rng.random_range(0..variants.len());
        self.visit_child(name, |sampler| {
            sampler.visit_child(variants[index], |sampler| {
                visitor.visit_enum(Variant(sampler, index as u32))
            })
        })
    }
}
