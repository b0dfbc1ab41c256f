#undef _FORTIFY_SOURCE  // its inline open64() would clash with ours

#include "store/faulty_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <thread>
#include <utility>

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

bool fails(FaultyDisk::Call call) {
    if (disk != nullptr && disk->is_out && call != FaultyDisk::Call::write) {
        return true;
    }
    if (disk == nullptr || !disk->fault || disk->fault->call != call) {
        return false;
    }
    const int left = disk->fault->calls_before--;
    return left == 0 || (left < 0 && disk->fault->lasts);
}

ForgetfulCard* card() {
    return disk != nullptr && disk->card ? &*disk->card : nullptr;
}

bool is_dead() {
    return disk != nullptr && disk->is_dead;
}

int sync_file(int descriptor) {
    if (is_dead()) {
        return fail_with(EIO);
    }
    if (disk != nullptr) {
        disk->synced.push_back(std::filesystem::read_symlink(path_of(descriptor)));
        std::this_thread::sleep_for(std::exchange(disk->next_sync_takes, {}));
        if (disk->syncs_until_readable && --*disk->syncs_until_readable == 0) {
            disk->unreadable.reset();
        }
    }
    const bool works = !fails(FaultyDisk::Call::sync);
    if (card() != nullptr) {
        card()->sync(descriptor, works);
        if (!works && disk->evicts_at_once) {
            card()->drop_from_cache(descriptor);
        }
    }
    if (!works) {
        return fail_with(EIO);
    }
    const bool is_skipped = card() != nullptr || (disk != nullptr && disk->skips_syncs);
    return is_skipped ? 0 : static_cast<int>(syscall(SYS_fsync, descriptor));
}

int drop_from_cache(int descriptor) {
    if (card() != nullptr) {
        card()->drop_from_cache(descriptor);
    }
    return 0;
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
    if (fails(FaultyDisk::Call::read) ||
        (disk != nullptr && disk->unreadable && disk->unreadable == id_of_file(path_of(descriptor)))) {
        return fail_with(EIO);
    }
    const iovec whole{bytes, count};
    return preadv64(descriptor, &whole, 1, offset);
}

extern "C" ssize_t pwrite64(int descriptor, const void* bytes, size_t count, off64_t offset) {
    if (is_dead() || fails(FaultyDisk::Call::write)) {
        return fail_with(EIO);
    }
    if (card() != nullptr) {
        card()->before_write(descriptor, static_cast<std::size_t>(offset), count);
    }
    const iovec whole{const_cast<void*>(bytes), count};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
    return pwritev64(descriptor, &whole, 1, offset);
}

extern "C" int ftruncate64(int descriptor, off64_t size) noexcept {
    if (is_dead() || fails(FaultyDisk::Call::write)) {
        return fail_with(EIO);
    }
    if (card() != nullptr) {
        card()->before_truncation(descriptor, static_cast<std::size_t>(size));
    }
    return static_cast<int>(syscall(SYS_ftruncate, descriptor, static_cast<long>(size)));
}

extern "C" int posix_fadvise64(int descriptor, off64_t /*offset*/, off64_t /*size*/,
                               int /*advice*/) noexcept {
    return drop_from_cache(descriptor);
}

#ifndef __USE_FILE_OFFSET64  // or these are the same functions
extern "C" ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
    return pread64(descriptor, bytes, count, offset);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
    return pwrite64(descriptor, bytes, count, offset);
}

extern "C" int posix_fadvise(int descriptor, off_t /*offset*/, off_t /*size*/, int /*advice*/) noexcept {
    return drop_from_cache(descriptor);
}
#endif

extern "C" int open64(const char* path, int flags, ...) {
    if (disk != nullptr && disk->write_protected && (flags & O_ACCMODE) != O_RDONLY) {
        return fail_with(EROFS);
    }
    if (disk != nullptr && disk->has_no_room_for_files && (flags & O_CREAT) != 0 && access(path, F_OK) != 0) {
        return fail_with(ENOSPC);
    }
    return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, S_IRUSR | S_IWUSR));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace emberline
