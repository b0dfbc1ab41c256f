#include "field/handover.h"

#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr uid_t root = 0;

// The folder and the files in it, as far as root owns them and runs this process.
std::set<fs::path> owned_by_root(const fs::path& folder) {
    if (::geteuid() != root || !is_directory(folder)) {
        return {};
    }
    std::set<fs::path> paths{fs::directory_iterator{folder}, fs::directory_iterator{}};
    paths.insert(folder / ".");
    std::erase_if(paths, [](const fs::path& path) {
        struct stat facts {};
        return ::lstat(path.c_str(), &facts) != 0 || facts.st_uid != root;
    });
    return paths;
}

}  // namespace

Handover::Handover(fs::path folder, fs::path model)
    : folder_(std::move(folder)), model_(std::move(model)), roots_before_(owned_by_root(folder_)) {}

void Handover::finish() const {
    const std::set<fs::path> roots = owned_by_root(folder_);
    const fs::path& model = roots.contains(folder_ / ".") ? model_ : folder_;
    for (const fs::path& path : roots) {
        struct stat owner {};
        if (!roots_before_.contains(path) &&
            (::stat(model.c_str(), &owner) != 0 || ::lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0)) {
            throw std::system_error(errno, std::generic_category(), "cannot hand over " + path.string());
        }
    }
}

}  // namespace emberline
