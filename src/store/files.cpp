#include "store/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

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

void File::write_at_start(std::string_view content) const {
    for (std::size_t done = 0; done < content.size();) {
        const auto written =
            ::pwrite(descriptor_, content.data() + done, content.size() - done, static_cast<off_t>(done));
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

void sync_folder(const std::filesystem::path& folder) {
    File{folder, O_RDONLY | O_DIRECTORY}.sync();
}

}  // namespace emberline
