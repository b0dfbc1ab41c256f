#undef _FORTIFY_SOURCE  // its inline open64() would clash with ours

#include "store/faulty_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

namespace emberline {
namespace {

FaultyDisk* disk = nullptr;

std::filesystem::path path_of(int descriptor) {
    return "/proc/self/fd/" + std::to_string(descriptor);
}

int fail_with(int cause) {
    errno = cause;
    return -1;
}

int sync_file(int descriptor) {
    if (disk != nullptr) {
        disk->synced.push_back(std::filesystem::read_symlink(path_of(descriptor)));
        if (disk->syncs_until_failure && (*disk->syncs_until_failure)-- == 0) {
            disk->syncs_until_failure.reset();
            return fail_with(EIO);
        }
    }
    return static_cast<int>(syscall(SYS_fsync, descriptor));
}

}  // namespace

FaultyDisk::FaultyDisk() {
    disk = this;
}

FaultyDisk::~FaultyDisk() {
    disk = nullptr;
}

// These stand in for the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
    return sync_file(descriptor);
}

extern "C" int fsync(int descriptor) {
    return sync_file(descriptor);
}

extern "C" ssize_t pread64(int descriptor, void* bytes, size_t count, off64_t offset) {
    if (disk != nullptr && disk->unreadable && disk->unreadable == id_of_file(path_of(descriptor))) {
        return fail_with(EIO);
    }
    const iovec whole{bytes, count};
    return preadv64(descriptor, &whole, 1, offset);
}

extern "C" int open64(const char* path, int flags, ...) {
    if (disk != nullptr && disk->write_protected && (flags & O_ACCMODE) != O_RDONLY) {
        return fail_with(EROFS);
    }
    return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, S_IRUSR | S_IWUSR));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace emberline
