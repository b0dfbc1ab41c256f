#include "bundle/private_files.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <system_error>

#include "core/base/require.h"
#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t small_file_bytes_max = std::uintmax_t{1} << 27U;  // a register of 65,535 nodes fits

void sync_folder_of(const fs::path& path) {
    sync_folder(fs::weakly_canonical(fs::absolute(path)).parent_path());
}

}  // namespace

void create_private_folder(const fs::path& folder) {
    if (fs::create_directories(folder)) {
        fs::permissions(folder, fs::perms::owner_all);
        sync_folder_of(folder);
    }
}

void write_private_file(const fs::path& path, std::string_view text) {
    write_private_file(path, [text](const fs::path&) { return std::string{text}; });
}

void write_private_file(const fs::path& path, const std::function<std::string(const fs::path&)>& text_for) {
    const fs::path draft = path.string() + ".new";
    fs::remove(draft);
    const File file{draft, O_WRONLY | O_CREAT | O_EXCL};
    file.write_at_start(text_for(draft));
    file.sync();
    fs::rename(draft, path);
    sync_folder_of(path);
}

void remove_for_good(const fs::path& path) {
    if (fs::remove(path)) {
        sync_folder_of(path);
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

std::string read_one_line(const fs::path& path) {
    const std::string text = read_small_file(path);
    std::string_view line = text;
    for (std::size_t before = 0; before != line.size();) {
        before = line.size();
        for (const std::string_view blank : {" ", "\t", "\r", "\n", "\u00a0", "\ufeff"}) {
            line.remove_prefix(line.starts_with(blank) ? blank.size() : 0);
            line.remove_suffix(line.ends_with(blank) ? blank.size() : 0);
        }
    }
    return std::string{line};
}

}  // namespace emberline
