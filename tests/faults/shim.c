// Preloaded into nodes, so that a test can move their wall clock and break their syncs.
// FAULT_CONTROLS names a file that holds one `Controls`, shared with the test through memory.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct Controls {
  int64_t clock_offset_s;
  int64_t syncs_fail;
  int64_t syncs_stall;
  int64_t sync_delay_ms;
  int64_t hits;  // Calls that were interfered with, which proves that a fault took effect.
};

static volatile struct Controls* controls;
static int (*real_clock_gettime)(clockid_t, struct timespec*);

__attribute__((constructor)) static void attach(void) {
  const int file = open(getenv("FAULT_CONTROLS"), O_RDWR);
  controls = mmap(NULL, sizeof *controls, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (controls == MAP_FAILED) abort();
  close(file);
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (real_clock_gettime == NULL) attach();  // Another library's constructor may come first.
  const int status = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME && controls->clock_offset_s != 0) {
    time->tv_sec += controls->clock_offset_s;
    ++controls->hits;
  }
  return status;
}

static int faulty_sync(long call, int file) {
  if (controls->syncs_fail || controls->syncs_stall || controls->sync_delay_ms) ++controls->hits;
  if (controls->sync_delay_ms) usleep(1000 * controls->sync_delay_ms);
  while (controls->syncs_stall) usleep(1000);
  if (controls->syncs_fail) {
    errno = EIO;
    return -1;
  }
  return (int)syscall(call, file);
}

int fsync(int file) { return faulty_sync(SYS_fsync, file); }
int fdatasync(int file) { return faulty_sync(SYS_fdatasync, file); }
