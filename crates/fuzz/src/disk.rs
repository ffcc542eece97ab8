//! The file of records, and the coding of a block within one.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use arbitrary::Unstructured;
use bytes::Bytes;
use stratus_grid::{Cells, Dtype, Field, Region, Schema};
use stratus_store::{Disk, PAGE_BYTES, Record, Store};

const CLUSTER: u64 = 7;
const BUDGET_BYTES: u64 = 1 << 30;

/// Checks that after any damage each record is intact or absent, and the store accepts writes.
pub(crate) fn records(input: &[u8]) {
    let (mut input, disk) = (Unstructured::new(input), Memory::default());
    let sizes: [u16; 4] = input.arbitrary().unwrap_or_default();
    let record = |number: usize| Record {
        name: vec![number as u8],
        label: vec![number as u8; number],
        payload: (0..sizes[number % 4] / 4).map(|n| (n as usize * (number + 1)) as u8).collect(),
    };
    let (store, _) = Store::open(disk.clone(), CLUSTER, BUDGET_BYTES).expect("it is empty");
    store.write(&[0, 1, 2].map(record)).expect("it has room");
    store.release(&[1]);
    store.write(&[record(3)]).expect("it has room");
    drop(store);
    let _ = crate::damage(&mut disk.bytes(), &mut input);
    let Ok((store, found)) = Store::open(disk, CLUSTER, BUDGET_BYTES) else { return };
    store.write(&[record(4)]).expect("it has room");
    store.scrub(BUDGET_BYTES);
    for entry in found {
        let written = record(entry.name[0].into());
        assert_eq!(entry.label, written.label);
        assert_eq!(store.read(&entry.name).expect("it was verified"), written.payload);
    }
}

/// Checks that any bytes decode to cells of the right size or to an error, and that cells
/// round-trip.
pub(crate) fn block(input: &[u8]) {
    let Some((&[rows, columns, types, history], bytes)) = input.split_first_chunk() else { return };
    let dtype = |n: u8| [Dtype::F4, Dtype::F8, Dtype::I4, Dtype::I8][usize::from(n % 4)];
    let field = |n: u8| Field::new(n.to_string(), dtype(types >> (2 * n + 2)));
    let schema = Schema((0..=types % 3).map(field).collect());
    let region =
        Region { low: [0; 3], high: [1, u32::from(rows % 32) + 1, u32::from(columns) * 2 + 1] };
    let size = region.volume() * schema.bytes();
    let plain = |age| Cells::new(region, vec![age; size]);
    let previous: Vec<_> = (0..history % (stratus_codec::MAX_PAST as u8 + 1)).map(plain).collect();
    if let Ok(cells) =
        stratus_codec::decode(&Bytes::copy_from_slice(bytes), region, &schema, &previous)
    {
        assert_eq!((cells.region(), cells.bytes().len()), (region, size));
    }
    let cells = Cells::new(
        region,
        Vec::from_iter(bytes.iter().copied().chain(std::iter::repeat(0)).take(size)),
    );
    let coded = stratus_codec::encode(&cells, &schema, &previous);
    assert_eq!(stratus_codec::decode(&coded, region, &schema, &previous).ok(), Some(cells));
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<Vec<u8>>>);

impl Memory {
    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("a panic ends the run")
    }
}

impl Disk for Memory {
    fn pages(&self) -> io::Result<u64> {
        Ok((self.bytes().len() / PAGE_BYTES) as u64)
    }

    fn spare_pages(&self) -> io::Result<u64> {
        Ok(BUDGET_BYTES / PAGE_BYTES as u64)
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.bytes();
        let mut rest = bytes.get(page as usize * PAGE_BYTES..).unwrap_or_default();
        io::Read::read_exact(&mut rest, buffer)
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read(page, buffer)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        let mut bytes = self.bytes();
        let mut cursor = io::Cursor::new(&mut *bytes);
        cursor.set_position(page * PAGE_BYTES as u64);
        io::Write::write_all(&mut cursor, buffer)
    }

    fn flush(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.bytes().truncate(pages as usize * PAGE_BYTES);
        Ok(())
    }

    fn random(&self) -> io::Result<u64> {
        Ok(self.pages()? + 1)
    }
}
