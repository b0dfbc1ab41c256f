#include "field/founding_folder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "bundle/private_files.h"
#include "core/base/require.h"
#include "field/provision.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view mark_name = "UNFINISHED";

[[noreturn]] void refuse(const fs::path& folder) {
    throw InputError(
        fmt::format("{} is not an empty folder, and a new mesh needs one of its own", folder.string()));
}

fs::path created(const fs::path& folder) {
    if (exists(folder) && !is_directory(folder)) {
        refuse(folder);
    }
    create_private_folder(folder);
    return folder;
}

bool is_written_by_provisioning(const fs::path& path) {
    const std::string name = path.filename().string();
    return parse_number<std::uint16_t>(name) || name == fmt::format("{}.new", register_file);
}

}  // namespace

FoundingFolder::FoundingFolder(const fs::path& folder)
    : mark_(folder / mark_name), lock_(created(folder), O_RDONLY | O_DIRECTORY) {
    if (!lock_.try_lock()) {
        throw InputError(fmt::format("another emberline process is using {}", folder.string()));
    }
    std::vector<fs::path> left{fs::directory_iterator{folder}, fs::directory_iterator{}};
    const bool was_interrupted = std::erase(left, mark_) > 0;
    if (!left.empty() && !(was_interrupted && std::ranges::all_of(left, is_written_by_provisioning))) {
        refuse(folder);
    }
    for (const fs::path& path : left) {
        fs::remove_all(path);
    }
    File{mark_, O_WRONLY | O_CREAT}.sync();
    lock_.sync();
}

void FoundingFolder::finish() const {
    remove_for_good(mark_);
}

}  // namespace emberline
