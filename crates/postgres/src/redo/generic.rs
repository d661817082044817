//! Generic records, with which extensions such as bloom and pgvector log plain differences.

use silt_base::Result;

use super::edit::Edit;
use super::translation::Translation;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    for block in &translation.record.blocks {
        translation.edit(block.id, |delta, mut data| {
            while !data.is_empty() {
                let (at, length) = (data.u16()?, data.u16()?);
                delta.write(at.into(), data.take(length.into())?)?;
            }
            // The differences leave out whatever became free space.
            delta.push(Edit::ZeroFreeSpace)
        })?;
    }
    Ok(())
}
