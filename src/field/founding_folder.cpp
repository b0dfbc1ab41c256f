#include "field/founding_folder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "bundle/names_file.h"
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
    const std::string name = (path.extension() == ".new" ? path.stem() : path.filename()).string();
    return parse_number<std::uint16_t>(name) || name == mark_name || name == names_file ||
           name == inherited_log_file || (name == register_file && path.filename() != register_file);
}

}  // namespace

FoundingFolder::FoundingFolder(const fs::path& folder) : mark_(folder / mark_name), lock_(created(folder)) {
    std::vector<fs::path> left{fs::directory_iterator{folder}, fs::directory_iterator{}};
    const bool was_interrupted = std::erase(left, mark_) > 0;
    if (!left.empty() && !(was_interrupted && std::ranges::all_of(left, is_written_by_provisioning))) {
        refuse(folder);
    }
    for (const fs::path& path : left) {
        fs::remove_all(path);
    }
    File{mark_, O_WRONLY | O_CREAT}.sync();
    sync_folder(folder);
}

// One rename, so the folder never has both the mark and a register.
void FoundingFolder::finish(const Register& known) const {
    lock_.write(known, mark_name);
    fs::rename(mark_, mark_.parent_path() / register_file);
    sync_folder(mark_.parent_path());
}

}  // namespace emberline
