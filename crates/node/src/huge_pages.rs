//! A busy gateway reaches all over a few hundred megabytes, and with small pages most of its cache misses also miss the
//! processor's table of pages. Other nodes do without huge ones, which would add 10 MiB to each.

use rustix::mm::{Advice, madvise};

const PAGE_KIB: std::ffi::c_long = 2048;

/// A hint, which the system may not take.
#[expect(unsafe_code, reason = "the allocator asks for them only at its start")]
pub fn ask_for() -> Option<()> {
    let sample = Box::new(0u8);
    let (maps, inside) = (std::fs::read_to_string("/proc/self/maps").ok()?, &raw const *sample);
    let bounds = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let heap = maps.lines().filter_map(bounds).find(|mapping| mapping.contains(&inside.addr()))?;
    rustix::thread::disable_transparent_huge_pages(false).ok()?;
    // To give less back at a time would break them up.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, PAGE_KIB);
    // SAFETY: this advice changes no byte, and no address.
    unsafe { madvise(inside.with_addr(heap.start).cast_mut().cast(), heap.len(), Advice::LinuxHugepage) }.ok()
}
