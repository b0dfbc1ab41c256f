#include "store/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>
#include <tuple>

namespace emberline {

File::File(std::filesystem::path path, int open_flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), open_flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    if (descriptor_ < 0) {
        fail("open");
    }
}

File::~File() {
    ::close(descriptor_);
}

Bytes File::read_at(std::size_t offset, std::size_t size) const {
    Bytes content(size);
    const auto count = ::pread(descriptor_, content.data(), size, static_cast<off_t>(offset));
    if (count < 0) {
        fail("read");
    }
    content.resize(static_cast<std::size_t>(count));
    return content;
}

void File::write_at(std::size_t offset, std::string_view content) const {
    for (std::size_t done = 0; done < content.size();) {
        const auto written = ::pwrite(descriptor_, content.data() + done, content.size() - done,
                                      static_cast<off_t>(offset + done));
        if (written < 0) {
            fail("write");
        }
        done += static_cast<std::size_t>(written);
    }
}

void File::sync() const {
    if (::fsync(descriptor_) != 0) {
        fail("sync");
    }
}

void File::sync_content() const {
    if (::fdatasync(descriptor_) != 0) {
        fail("sync");
    }
}

void File::drop_from_cache() const {
    ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);  // it fails only for a pipe
}

void File::give_to_folders_owner() const {
    struct stat file {};
    struct stat named {};
    struct stat folder {};
    // The folder's owner could have put a link there, to a file that must stay root's.
    const bool is_new = ::geteuid() == 0 && ::fstat(descriptor_, &file) == 0 &&
                        ::lstat(path_.c_str(), &named) == 0 && file.st_ino == named.st_ino &&
                        file.st_dev == named.st_dev && file.st_nlink == 1 && file.st_size == 0;
    if (is_new && ::stat(path_.parent_path().c_str(), &folder) == 0 && folder.st_uid != file.st_uid) {
        // A root that may not give files away can still use them.
        std::ignore = ::fchown(descriptor_, folder.st_uid, folder.st_gid);
    }
}

bool File::try_lock() const {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) {
        return true;
    }
    if (errno != EWOULDBLOCK) {
        fail("lock");
    }
    return false;
}

void File::fail(std::string_view action) const {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(),
                            fmt::format("cannot {} {}", action, path_.string()));
}

std::optional<FileId> id_of_file(const std::filesystem::path& path) {
    struct stat facts {};
    return ::stat(path.c_str(), &facts) == 0 ? std::optional{FileId{facts.st_dev, facts.st_ino}}
                                             : std::nullopt;
}

std::uint64_t birth_of_file(const std::filesystem::path& path) {
    struct statx facts {};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_INO, &facts) != 0) {
        throw std::system_error(errno, std::generic_category(), "cannot look at " + path.string());
    }
    constexpr std::uint64_t second_ns = 1'000'000'000;
    const bool has_time = (facts.stx_mask & STATX_BTIME) != 0 && facts.stx_btime.tv_sec > 0;
    return has_time ? static_cast<std::uint64_t>(facts.stx_btime.tv_sec) * second_ns + facts.stx_btime.tv_nsec
                    : facts.stx_ino;
}

void sync_folder(const std::filesystem::path& folder) {
    File{folder, O_RDONLY | O_DIRECTORY}.sync();
}

}  // namespace emberline
