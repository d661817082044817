//! Postgres's own LZ77 variant.
//!
//! The stream is groups of up to eight items. A group's first byte has a bit for each item, lowest
//! first: clear for a literal byte, set for a copy of earlier output.

const COPY_BYTES_MIN: usize = 3;
/// A length nibble with this value is followed by a byte that adds to it.
const LENGTH_CONTINUES: u8 = 0x0F;

/// Returns how much of `output` was filled, or `None` if `input` is malformed or too long.
pub(super) fn decompress(mut input: &[u8], output: &mut [u8]) -> Option<usize> {
    let mut filled = 0;
    while let Some(&kinds) = input.split_off_first() {
        for item in 0..u8::BITS {
            let Some(&first) = input.split_off_first() else { break };
            if kinds >> item & 1 == 0 {
                *output.get_mut(filled)? = first;
                filled += 1;
                continue;
            }
            let distance = usize::from(first >> 4) << 8 | usize::from(*input.split_off_first()?);
            let mut length = COPY_BYTES_MIN + usize::from(first & 0x0F);
            if first & 0x0F == LENGTH_CONTINUES {
                length += usize::from(*input.split_off_first()?);
            }
            if distance == 0 || distance > filled || filled + length > output.len() {
                return None;
            }
            // Byte by byte, because a copy may overlap what it produces.
            for at in filled..filled + length {
                output[at] = output[at - distance];
            }
            filled += length;
        }
    }
    Some(filled)
}

#[cfg(test)]
mod tests {
    use super::decompress;

    #[test]
    fn a_copy_may_overlap_itself_but_not_leave_the_output() {
        let mut output = [0; 7];
        assert_eq!(decompress(&[0b100, b'a', b'b', 0x02, 2], &mut output), Some(7));
        assert_eq!(&output, b"abababa");
        assert_eq!(decompress(&[0b100, b'a', b'b', 0x03, 2], &mut output), None);
        assert_eq!(decompress(&[0b100, b'a', b'b', 0x02, 3], &mut output), None);
        assert_eq!(decompress(&[0b100, b'a', b'b', 0x02, 0], &mut output), None);
        assert_eq!(decompress(&[0b100, b'a', b'b', 0x02], &mut output), None);
    }
}
