#include "field/private_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

#include "core/base/require.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t small_file_bytes_max = std::uintmax_t{1} << 24U;  // a register of 65,535 nodes fits

class OpenFile {
public:
    OpenFile(const fs::path& path, int flags)
        : path_(path), descriptor_(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
        check(descriptor_ >= 0);
    }
    ~OpenFile() { ::close(descriptor_); }
    OpenFile(const OpenFile&) = delete;
    OpenFile& operator=(const OpenFile&) = delete;

    void write(std::string_view text) const {
        while (!text.empty()) {
            const ssize_t written = ::write(descriptor_, text.data(), text.size());
            check(written > 0);
            text.remove_prefix(static_cast<std::size_t>(written));
        }
    }
    void sync() const { check(::fsync(descriptor_) == 0); }

private:
    void check(bool worked) const {
        if (!worked) {
            throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
        }
    }

    fs::path path_;
    int descriptor_;
};

void sync_folder_of(const fs::path& path) {
    OpenFile{fs::weakly_canonical(fs::absolute(path)).parent_path(), O_RDONLY | O_DIRECTORY}.sync();
}

}  // namespace

void create_private_folder(const fs::path& folder) {
    if (fs::create_directories(folder)) {
        fs::permissions(folder, fs::perms::owner_all);
        sync_folder_of(folder);
    }
}

void write_private_file(const fs::path& path, std::string_view text) {
    const fs::path draft = path.string() + ".new";
    fs::remove(draft);
    const OpenFile file{draft, O_WRONLY | O_CREAT | O_EXCL};
    file.write(text);
    file.sync();
    fs::rename(draft, path);
    sync_folder_of(path);
}

void remove_for_good(const fs::path& path) {
    if (fs::remove(path)) {
        sync_folder_of(path);
    }
}

void hand_to_parents_owner(const fs::path& folder) {
    struct stat parent {};
    bool worked = ::stat((folder / "..").c_str(), &parent) == 0;
    for (const fs::directory_entry& file : fs::directory_iterator{folder}) {
        worked = worked && ::lchown(file.path().c_str(), parent.st_uid, parent.st_gid) == 0;
    }
    if (!worked || ::lchown(folder.c_str(), parent.st_uid, parent.st_gid) != 0) {
        throw std::system_error(errno, std::generic_category(), "cannot hand over " + folder.string());
    }
}

std::string read_small_file(const fs::path& path) {
    std::error_code error;
    const std::uintmax_t size = fs::file_size(path, error);
    if (!error && size > small_file_bytes_max) {
        error = std::make_error_code(std::errc::file_too_large);
    }
    std::string text(error ? 0 : size, '\0');
    if (!error && !std::ifstream{path, std::ios::binary}.read(text.data(), std::ssize(text))) {
        error = {errno, std::generic_category()};
    }
    if (error) {
        throw InputError(fmt::format("cannot read {}: {}", path.string(), error.message()));
    }
    return text;
}

}  // namespace emberline
