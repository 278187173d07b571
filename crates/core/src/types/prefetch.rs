//! A request across an internet outlives the processor's cache, so a busy node mostly waits for memory. Misses that are
//! begun together take no longer than one.

const LINE_LEN: usize = 64;

/// Begins to bring a value into the cache, but not what it points to. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start: *const i8 = std::ptr::from_ref(value).cast();
    let len = size_of_val(value);
    let offsets = (0..len).step_by(LINE_LEN).chain(len.checked_sub(1));
    offsets.for_each(|offset| fetch_line(start.wrapping_add(offset)));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable wrapper")]
#[inline]
fn fetch_line(at: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has it, and it never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(at) }
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch_line(_: *const i8) {}
