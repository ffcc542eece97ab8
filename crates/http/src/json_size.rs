//! How much memory a JSON text takes once it is parsed, which can be 140 times its length.

/// A value takes 32 bytes, in a list that may be half empty.
const VALUE_BYTES: usize = 64;
/// A list begins with room for four values.
const LIST_BYTES: usize = 128;
/// An object with even one key is a whole node of a B-tree.
const OBJECT_BYTES: usize = 640;
/// A key's own allocation, and its share of the nodes beyond the first.
const KEY_BYTES: usize = 96;

/// What a scan of a JSON text finds. The text need not be valid.
pub(crate) struct JsonSize {
    pub values: usize,
    /// An upper bound, which does not include the text itself.
    pub parsed_bytes: usize,
}

impl JsonSize {
    pub fn of(text: &[u8]) -> JsonSize {
        let mut size = JsonSize { values: 0, parsed_bytes: text.len() };
        let (mut is_in_string, mut is_escaped) = (false, false);
        for &byte in text {
            let (values, bytes) = match byte {
                _ if std::mem::take(&mut is_escaped) => continue,
                b'"' => {
                    is_in_string = !is_in_string;
                    continue;
                }
                _ if is_in_string => {
                    is_escaped = byte == b'\\';
                    continue;
                }
                b',' => (1, VALUE_BYTES),
                b'[' => (1, LIST_BYTES),
                b'{' => (1, OBJECT_BYTES),
                b':' => (0, KEY_BYTES),
                _ => continue,
            };
            size.values += values;
            size.parsed_bytes += bytes;
        }
        size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_outside_strings_counts() {
        let text = br#"{"a\\": [1, "{\"[,:"]}"#;
        let JsonSize { values, parsed_bytes } = JsonSize::of(text);
        assert_eq!(values, 3);
        assert_eq!(parsed_bytes - text.len(), OBJECT_BYTES + KEY_BYTES + LIST_BYTES + VALUE_BYTES);
    }
}
