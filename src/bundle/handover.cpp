#include "bundle/handover.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <vector>

#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr uid_t root = 0;

// The folder and the files in it, as far as root owns them and runs this process.
std::map<fs::path, std::uint64_t> owned_by_root(const fs::path& folder) {
    if (::geteuid() != root || !is_directory(folder)) {
        return {};
    }
    std::vector<fs::path> paths{fs::directory_iterator{folder}, fs::directory_iterator{}};
    paths.push_back(folder / ".");
    std::map<fs::path, std::uint64_t> inodes;
    for (const fs::path& path : paths) {
        if (struct stat facts{}; ::lstat(path.c_str(), &facts) == 0 && facts.st_uid == root) {
            inodes.emplace(path, facts.st_ino);
        }
    }
    return inodes;
}

}  // namespace

Handover::Handover(fs::path folder, fs::path model, bool (*is_leftover)(const fs::path&))
    : folder_(std::move(folder)), model_(std::move(model)), roots_before_(owned_by_root(folder_)) {
    if (is_leftover != nullptr && !roots_before_.empty()) {
        const bool holds_nothing_else =
            std::all_of(fs::directory_iterator{folder_}, fs::directory_iterator{}, is_leftover);
        std::erase_if(roots_before_,
                      [&](const auto& file) { return holds_nothing_else || is_leftover(file.first); });
    }
}

void Handover::finish() const {
    const auto roots = owned_by_root(folder_);
    const fs::path& model = roots.contains(folder_ / ".") ? model_ : folder_;
    for (const auto& [path, inode] : roots) {
        // A file that replaces one of an interrupted run's has the same name, and is new all the same.
        if (const auto before = roots_before_.find(path);
            before != roots_before_.end() && before->second == inode) {
            continue;
        }
        struct stat owner {};
        if (::stat(model.c_str(), &owner) != 0 || ::lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0) {
            if (errno == EROFS) {
                return;  // so nothing was written either
            }
            throw std::system_error(errno, std::generic_category(), "cannot hand over " + path.string());
        }
        File{path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK}.sync();
    }
}

}  // namespace emberline
