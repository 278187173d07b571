/* Preloaded into a node, it takes the microseconds in the file $LOST_TIME off its clocks. x86-64 only. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long *lost;

static int read_clock(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
    long nanos = time->tv_sec * 1000000000L + time->tv_nsec - *lost * 1000;
    *time = (struct timespec){nanos / 1000000000L, nanos % 1000000000L};
  }
  return result;
}

/* The node calls the vDSO without libc, so this process's copy of that is made to jump here. */
__attribute__((constructor)) static void divert_clock(void) {
  lost = mmap(NULL, sizeof *lost, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
  void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
  void *target = read_clock;
  unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; /* mov rax, target; jmp rax */
  memcpy(jump + 2, &target, sizeof target);
  int memory = open("/proc/self/mem", O_RDWR);
  if (lost == MAP_FAILED || !entry || pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) abort();
  close(memory);
}
