/* Preloaded into a peer: its syncs under the folder BLACKBOX_DISK hang for as long as a file `stall` is in it. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int stalled(long call, int descriptor) {
    const char *disk = getenv("BLACKBOX_DISK");
    char link[64], path[4096] = "", flag[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (disk && readlink(link, path, sizeof path - 1) > 0 && strncmp(path, disk, strlen(disk)) == 0) {
        snprintf(flag, sizeof flag, "%s/stall", disk);
        while (access(flag, F_OK) == 0) usleep(20000);
    }
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return stalled(SYS_fsync, descriptor); }
int syncfs(int descriptor) { return stalled(SYS_syncfs, descriptor); }
int fdatasync(int descriptor) { return stalled(SYS_fdatasync, descriptor); }
